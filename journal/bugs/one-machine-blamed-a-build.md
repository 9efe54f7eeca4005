# One machine could blame a correct build

## The problem

A run that does not start, hangs or takes too much is put to control runs on its own worker. If those are fine, the run was a finding against the build, and its night exited with 1.
But a machine may lack a library that only the new build needs, so that the earlier build starts there. Or its worker may lie. Either way one machine's word failed a correct build.

## The options

| | |
|---|---|
| More controls on the worker | None can show a liar, or a library that only this build needs |
| Make the run again elsewhere, and take that answer | A build that fails one start in ten would nearly always pass |
| Hold the answer and retry that machine, as the check of a fix does | A machine that lies only now and then is believed |
| **The run stays unknown until three machines have blamed the build** | Chosen |

Three, because the farm must bear two faulty machines, and a certificate takes as many. The rule covers hangs and limits too, or a liar would only choose other words.
A job whose run blames the build goes on to machines that have not done so, until three have or one makes a clean run. A night counts the machines of all its jobs.
With `trust_one_machine`, a farm of fewer machines needs all that it has.

## What it costs

A build that hangs on only one or two machines in a whole night now leaves it unjudged, where it failed it. That looks just like a lie. Neither night passes, and the complaint names the machines.
A correct build still does not pass a night in which one machine lacked its library, since that looks like a build that nearly always fails to start there.

`tests/farm/simulation/test_blame.py` has the cases. Two older tests had expected status 1 on one untrusted machine's word. They now expect that only where the machine is trusted, and "unjudged" otherwise.
