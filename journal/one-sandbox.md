# One sandbox, in which a JVM can start

## The problem

No ZooKeeper could run on a worker. `winnow campaign targets/gannet` failed under `winnow up` with a `NullPointerException`
in the JDK's `CgroupUtil`, and the same target ran outside a farm. No test had started a JVM in a sandbox, and `winnow check` used none.

A Java program of one line, which only asks for the platform's MBean server, showed the cause. It died under
`bwrap --unshare-all`, and ran once each namespace but the cgroup's was named. In a new cgroup namespace `/proc/self/cgroup` says `/`,
while the machine's mounts of the cgroups have roots such as `/../..`. The JDK finds no mount for its path, and goes on with a null.

There were two sandboxes, bubblewrap and an imitation of it, and only the first made that namespace. Comparing them showed more drift:

| | Bubblewrap | The imitation |
|---|---|---|
| `/proc/sys`, if the worker is root | **the machine's settings were writable**, by `test -w` | read-only |
| A first process that collects orphans | yes | no |
| `/dev/pts` | yes | no |
| Killed with its worker | yes | no |
| Namespaces for a run, if the worker is root | no: to map user 0 takes `CAP_SETFCAP` | no |

## Which one to keep

| Option | Whom it strands |
|---|---|
| Only bubblewrap | Everybody without that package, which a plain Debian lacks. Their `winnow up` would lose its sandbox by an upgrade. |
| Only our own, started by `unshare` | Those who allow namespaces to `bwrap` alone, as our playbook advises on Ubuntu. |
| **Only our own, started by either** | Those whose `bwrap` is set-uid, or may give its child no capability. No run could have namespaces of its own there either. |

The first choice was bubblewrap, as the better kept code, until we saw that our own test machine had it only from the CI's list.
Now `confine.py` builds every sandbox. `unshare` or `bwrap` only makes the empty namespaces, and each is one row of a table.
A start takes 62 to 81 ms, where bubblewrap's took 20 to 24 and the imitation's 53 to 59 (medians of ten, three times, in turns).
A worker pays that once for each job, and starts a spare child ahead of time.

## What else a runtime asks

Whatever tells a program who and where it is must agree with itself. So the sandbox has no cgroup namespace, a user with a name and
a home that it can write, a host name that resolves without DNS, a machine id, `/etc/mtab` and terminals. To show all of `/etc`
was ruled out, since it holds keys.

That user is 1000, whoever runs the worker. To stay user 0 and keep `CAP_SETFCAP` also let a run make its namespaces, but it would let
a job on a root worker put capabilities on files.

No list can be known to be complete. So `winnow check` repeats its run in the sandbox, and a test fuzzes every shipped target on a sandboxed worker.
A target that fails only there still exits with 0: it is fit for its own machine, and its workers may show more under `readable`.
