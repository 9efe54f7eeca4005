# Declared projects, and other guesses that went

## Which bugs are a target's

Two targets were one controller if a fifth of their source lines were shared under like names, or four fifths under unlike ones. Compiled, bundled and much changed controllers needed further rules, and `regress` still forgot some renamed controllers' bugs.

A target now declares `project`, and the farm files it under that in the field that held its name, so no stored record changes. What was left to decide is what an undeclared target gets:

| Option | Why not |
|---|---|
| Only the bugs of names that begin with the same word | A renamed controller would lose bugs that it has today, and pass in silence. |
| Refuse it while the farm has other names' bugs | Every farm with two controllers would stop working until both declared. |
| **Those, and any other bug whose inputs break the target's own invariants** | Chosen. It needs no identity, since the violation is this build's whoever had it before. |

That costs up to seven replays for each bug of another name that fits the target's replicas and inputs, and a second controller that truly shares a bug now fails. Declaring the project ends both.
A mistyped project would have had no bugs and passed, so `regress` refuses one that the farm does not know.

## Whether the base of a pull request ran today's program

132 lines guessed that from commands, imports and file names, and missed a script that a carried program starts. Nothing in a target shows all that its processes start.
So only a build command now answers for it. The cost is one more line in a workflow that had none.

## Failures that another bug cuts short

They were counted, and closed with their bug. To keep the bug open for them would close no common bug until every other was fixed. They are now split off as an open bug, which is not announced as news, since nothing new has been seen.
