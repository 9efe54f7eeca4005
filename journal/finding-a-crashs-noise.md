# Finding a crash's noise by experiment

**The problem.** A controller that dies with "no route for request qhzkwa" never got a result, since every replay had another name there, and so was another crash.
`trace/crashes.py` had 518 lines of guesses about logs. Each rule that overlooked more noise had also certified a wrong crash, since "cannot read" and "cannot send" differ in one word too.

| Option | Result |
|---|---|
| One more rule, such as for words that look random | Not built. A name may be any word |
| Mask the words that are in none of the build's files | Not built. Messages also come from libraries, the kernel and compressed archives, and to mask those merges crashes |
| A declared pattern alone | It decides all six pairs of logs in the tests that no reading can, either way. But the default stays wrong |
| **Repeat the replay**, and the pattern too | All six forms of random name in the tests are reproduced, where none was. No pair that had been told apart is merged |

**How it works.** If a replay's crash would be the recorded one but for some words, it is made once more with the same inputs. A word that changes again does not depend on the inputs.
The repetition's crash notes a template with a star for that word, in its own log, so `winnow verify` and a farm's audit need nothing more. A result carries its templates, and a replayer remembers them, so the second run is paid once.

**A wrong first idea** was to learn from any two replays of a search. Two subsequences may meet two bugs, whose differing word would then be taken for noise.
And a repetition that is a plain hit must not count: the controller then has two crashes, and to keep the better of two runs would inflate the rate.

**What is left.** Three crashes that differ in one word, and that the same inputs bring by chance, are taken for one. A line that is there in one run and missing in another is [a limit](../docs/limits.md#crashes-whose-logs-do-not-say-which-they-are).
A line of which more than half the words are random gets no template. Failures that have not been replayed yet are still grouped by their words as recorded.
