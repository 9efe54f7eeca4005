# A shorter manual

## The problem

`docs/` had 69,000 words on 44 pages, and the changelog 13,700. Pages had been added feature by feature, so one task was spread over several: the check of a fix was on three pages, and a worker's settings on three others.
Several pages retold the branches of the code. Some had gone stale: two still said that work is refused below three stores, though a quorum had become four.
The table of figures had rows from many designs, and the commands' rows in the reference lacked 130 of their 191 options.

## The options

| Option | Outcome |
|---|---|
| Shorten every sentence | Not tried again. [Short sentences were what strangers could not follow](../plain-words.md) |
| Generate the reference from `--help` | Not built. It would repeat each common option under every command, and say nothing of `--json`. A test now fails if a command's row lacks one of its options |
| Give each page one task, and cut whole topics | Chosen |

## What moved where

| What | Where it is now |
|---|---|
| Policies, faults, time, diagnosis, stronger faults, blobs and teams | sections of the pages that need them |
| The morning, and builds | one page for nights and their bugs, and one for fixes |
| The runs of the case studies, old figures, and the cost of each fix in 1.0 | this journal |
| The plots and checks of the fault checker, and the corpus | `chaos/README.md` and `bench/README.md`, beside their code |
| Recitals of special cases | deleted, unless a user must act on the case |

## The figures

By `wc -w`, which also counts the bars of tables, `docs/` went from 69,000 words to 47,000 on 33 pages, or 43,000 without the bars. The changelog went to 1,100.
**The aim of 40,000 was missed.** About 11,000 of the words were moved rather than deleted.

**A wrong guess** was that most of the excess lay in repeats. Apart from what was moved, the guides shrank by a quarter, but the reference and the list of promises hardly did, and they are a quarter of what is left. Neither may leave anything out.
No stranger has yet read the new pages.
