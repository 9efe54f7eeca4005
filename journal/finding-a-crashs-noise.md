# Finding a crash's noise by experiment

**The problem.** A controller that dies with "no route for request qhzkwa" never got a result, since every replay had another name there, and so was another crash.
`trace/crashes.py` had 518 lines of guesses about logs. Each rule that overlooked more noise had also certified a wrong crash, since "cannot read" and "cannot send" differ in one word too.

| Option | Result |
|---|---|
| One more rule, such as for words that look random | Not built. A name may be any word |
| Mask the words that are in none of the build's files | Not built. Messages also come from libraries, the kernel and compressed archives, and to mask those merges crashes |
| A declared pattern alone | It decides all six pairs of logs in the tests that no reading can, either way. But the default stays wrong |
| Repeat the replay once, and take a word that changes again for noise | All six forms of random name in the tests are reproduced, where none was. But it certified another bug: see below |
| **Repeat it until 8 runs have said 8 new words**, and the pattern too | All six forms are still reproduced. Two to seven bugs that take turns are never merged |

**How it works.** If a replay's crash would be the recorded one but for some words, it is repeated with the same inputs until that has happened 8 times. A word that comes twice, or that the recording had, ends the experiment, so another bug usually costs one more run. Then the whole trace must pass the same test.
The last repetition's crash notes a template with a star for each such word, in its own log, so `winnow verify` and a farm's audit need nothing more. A replayer remembers a proof only for the inputs that gave it. An uncaught exception goes through the same code, as a crash of one line.

**What failed: one repetition.** An independent check recorded "FATAL route table corrupt", which needed two inputs. One input alone brought "FATAL lease table full" or "FATAL flow table missing", by chance. That made the template "FATAL * table *", and a certificate for one input that never met the recorded bug.
We had listed this case here as left over, and had wrongly thought it tolerable. That a word *changes* is no evidence, since two bugs do that. That it *never comes twice* in nine crashes takes nine bugs. The case now gets its two inputs.
Two more holes were of the same kind. Noise that one subsequence had shown was trusted for all others, and nothing showed that the word was random in the *recorded* crash.

**The price** is paid by crashes with a random word: 8 runs for each subsequence that hits, in each process that replays it, where one more run had done for all. We chose that since a false certificate is far worse than a slow one. The number 8 is a judgement, and was not tuned.

**A wrong first idea** was to learn from any two replays of a search. Two subsequences may meet two bugs, whose differing word would then be taken for noise.
And a repetition that is a plain hit must not count: the controller then has two crashes, and to keep the better of two runs would inflate the rate.

**What failed: trusting a proof for ever.** A result carried its templates, and any later crash that fitted one counted. So a result that had noted "cannot open *" was reproduced by a build that always said "cannot open config".
That a word was random in one run says nothing of another run. Now only the templates of the *later* crash count, each replayer earns them anew, and a word that comes a second time after the proof is refused. A result's notes only spare the 8 runs of the whole trace.
The first replay of such a result costs 8 runs in place of one.

**What cannot be fixed.** If the recorded crash never comes back, and all replays say new words in its place, then a controller with one bug and a controller with two give the same bytes. To refuse both would deny every crash with a random word its result.
So that is [a limit](../docs/limits.md#a-word-that-never-comes-back), and the verdict quotes the words that did not come back.

**What is left.** A random word in a crash that seldom comes back is a [known issue](../docs/known-issues.md). A line that is there in one run and missing in another is [a limit](../docs/limits.md#crashes-whose-logs-do-not-say-which-they-are).
A line of which more than half the words are random gets no template. Failures that have not been replayed yet are still grouped by their words as recorded.
