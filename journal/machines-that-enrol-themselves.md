# Machines that enrol themselves

**The problem.** Each workers' machine needed a key that was made beforehand, and one that ended stayed `missing`. That rules out spot machines, pods and batch jobs.
A token that hands out keys cures that, but a certificate rests on three machines' word, and whoever steals the token can be three machines.

These options were weighed. Only the last was built, so there are no figures to compare.

| Option | Why not |
|---|---|
| Tell machines apart by the address that they enrol from | A thief with three addresses certifies, and a pool behind one NAT never does. |
| Tokens that work once | Something must hand them out as machines start, and its credential is then the token that can be stolen. |
| The cloud's signed identity of an instance | It needs code for each provider, and Slurm has none. |
| **A pool has one voice** | A farm needs three pools, or fixed machines beside one. |

The pool is written into the machine's identity, which its key already proves. So enrolling writes nothing to the ledger, one entry revokes a whole pool, and the stores need no list.
Scheduling, leases and health still go by machine. So does discrediting: if one bad disk discredited its whole pool, a farm of three pools could certify nothing.
The daily quota of uploads goes by pool, or each new identity would buy more room.

**The recipes.** `deploy/slurm` ran under Debian's Slurm 22.05 on one node. A job of two cores enrolled, pinned its workers to the cores that Slurm had given it, and ran two campaigns. 24 s after `scancel`, no worker was listed and its folder was gone.
Kubernetes 1.34's API server accepted `deploy/kubernetes` with strict validation. No pod was started, so the sandbox's needs there are only reasoned.
