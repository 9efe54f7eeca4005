# A link to standard output had a bundle refused

**How it showed.** A bundle's log was a link to `/dev/stdout`. The target was refused whenever Winnow's own output went to a file in the repository.

**Found by.** An independent check of [a fix](a-bundles-links-led-to-a-later-build.md).

**Cause.** The link was followed to its end, which is another for each process.

**Fix.** Links to the standard streams, and into `/dev/fd` or `/proc`, are packed as they are written.

**Test.** `test_a_link_to_an_open_stream_is_kept_wherever_that_leads_just_now`.
