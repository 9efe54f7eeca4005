# A trace carries the recipe for its controller, not the software

**The problem.** A trace must replay on a worker that has never seen its controller, in a sandbox with no network. The
sample controller is a few small files, so they ride in the trace. Faucet with its libraries is 157 MB, and is published as
source only.

| Option | Why not, or why |
|---|---|
| Put the installed libraries under `files` | A trace holds 60 MiB of files, a result holds them six times (its own and five logs'), and every replay would unpack thousands of files. Not built |
| Leave it to the operator, as for a program from Debian | It still works, but a trace then says nothing of the version that it needs. Telling 1.9.51 from 1.9.52 is the point of one case study |
| A `requirements` key, and Winnow makes the virtual environment | Python only, and not enough even there: Faucet 1.9 needs old build tools first, no build isolation, and a variable that keeps it out of `/etc` |
| **An `install` command, run once for each machine** | Any language. About 30 s the first time, and a hash and a `stat` after that |

The folder is named by a hash of the command and of the files that it names, and the command gets only those files. So an
edit to the controller's own code installs nothing anew, and a hostile trace cannot fill a folder that another target will use.

An install needs the network, and running a submitter's command with the network is more than a worker did before. So it is
off unless the worker's configuration allows it, and it runs in the same sandbox, with the secrets hidden and one folder to
write in. `winnow up` allows it, since there the submitter owns the machine.
