# Plain words

**The problem.** Of 20 docstrings and sentences drawn at random, only 8 were clear to a stranger. They were too short, and leaned on words that only we use. The aim is 18.

**What was done.** Each folder's docstrings and pages were reread and rewritten, to name the thing, say what it does and give the reason.

**The measure.** `python -m bench.plain_words --seed 7001 --count 40` drew 20 docstrings and 20 sentences at a60606c. The reader was the project's own. It was told in one sentence what Winnow is, saw nothing but the
sample, not even the glossary, and was asked to be strict.

**26 of the 40 were clear, and 14 of the 20 that were drawn first. That is a miss.** Of the docstrings 11 of 20 were clear, and of the sentences 15.

| What stopped the reader | Items |
|---|---|
| A word of the glossary or of the reference, used with no hint of its meaning: ordering, candidate, placeholder, settle, line, shift, neighbour, dependable | 11 |
| A subject that is only in the code or the section around it: "the stream", "all these", "traits" | 3 |

Our wrong guess was that whoever knows a folder can judge its sentences. The rewriting mended the sentences that lacked a subject, but the words that remain are just those that their writer no longer hears.
The next pass should start from that list of words, and say in a few more what each means wherever it carries the sentence.

## The second pass

Others, who had not written them, then read all 2,400 docstrings and every page of docs/ with that list of words in hand. They rewrote about 1,300 docstrings and 400 passages.
A new reader, under the same rules, got a fresh draw (`--seed 7002 --count 40`).

**33 of the 40 were clear, and 16 of the 20 that were drawn first. That is still a miss.** Of the docstrings 17 of 20 were clear, and of the sentences 16. Four of the seven lacked a subject or were too compressed,
and three leaned on a word such as `grace`, "target" or "aimed". The seven were left as they were. Comments and tables have had only the first pass, and are not in the draw.
