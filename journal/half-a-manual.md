# Half a manual

## The problem

The README and `docs/` had 82,700 words by `wc -w`, where the aim is 40,000 with the new features. [An earlier attempt](unreleased/a-shorter-manual.md) had found that shorter sentences only make strangers stumble.

## What was done

| Step | Words that left `docs/` |
|---|---|
| The list of promises and the farm's check moved to `chaos/`, and the corpus to `bench/corpus/` | 18,500, moved |
| The case studies moved beside their targets, and the recipes for contributors beside `CONTRIBUTING.md` | 5,400, moved |
| Every guide but those of routers and images was rewritten | about 23,000, deleted |

So half of the cut is a move, and the repository's prose outside the journal shrank by much less than `docs/` did.

The rule for a sentence was whether a user would act on it: a key, a default, a limit, an exit status, or a step. What went was the recital of the algorithms' special cases, such as the eleven rules of stronger faults. Those stand in the code that has them, and in [the list of promises](../chaos/promises.md), which binds even where a page no longer spells a promise out. The API's page keeps the fields that scripts use, and leaves the rest to `/openapi.json`.

Merging small pages was rejected. It saves few words, and would have broken the links of dozens of journal entries and the pointers in error messages.

## What it showed

`make site` was meant to fail on a broken link, and never had: with `--quiet`, mkdocs counts no warning, so `--strict` has nothing to act on. Three links were already broken.

## A stranger's reading

A reader that was kept from the source and the journal read all pages but the known issues and the figures. It marked 162 sentences that it could not follow, seven of which would have blocked a user. About 145 were rewritten, those seven among them, mostly by naming what a pronoun stood for. Several had been clear before the cut. The rewritten pages have not had a second reading.

An independent check of the promises also found limits that the cut had dropped, and they were put back. With the new pages on labs, P4Runtime, debugging and one server, `docs/` and the README have about 38,500 words.
