# An upgrade changed the answers of a farm

**Who found it.** An independent check of the operator's tools at 8211b88c. The last row was a known issue.

| How it showed | Cause |
|---|---|
| A night that began while only one coordinator was upgraded passed a build in which a fixed bug was back | The night's record had a new field `checks` under the old `RECORD_FORMAT`. An old coordinator took the night, and kept unknown fields only at the top of a record |
| A bug was `came-back` at the new coordinator, and `fixed` at the old ones | They could not read the new check of a fix, skipped it, and went on answering |
| The commands of 984b4db8 exited with 3 on an upgraded farm | `FixCheck` refused unknown fields, as a request should, and is also part of an answer. It had got two |
| One version of a job had two answers at once | Coordinators of two releases served side by side |

Three releases in a row wrote format 3, because the rule said that a field with a default needs no new number. That is true of reading the field, and false of acting without it.

**The fix.**

- Any change of a stored shape raises `RECORD_FORMAT`, which is now 4. `WORKER_PROTOCOL` is 10, since certificates follow other rules. [A test](../shapes-are-compared-with-the-last-release.md) enforces the first.
- Before an upgraded coordinator reads the jobs, it makes an empty append to the log of tokens, and waits 3 s. Every earlier coordinator reads that log each 1.5 s, exits with 2 there, and answers nothing by an older reading.
- A change of a job keeps unknown fields at any depth.
- A client leaves out the fields of an answer that it does not know, at any depth. A check of a fix is served without the fields that have their defaults.

**The tests.** `tests/farm/operate/test_two_formats.py`, `tests/farm/test_answers.py`, `tests/farm/protocol/test_shapes.py`, and `test_a_change_inside_a_night_keeps_the_nights_unknown_fields_at_any_depth`.

**The cost.** Once for each upgrade, no coordinator answers for up to 3 s, which clients sit out. Then one coordinator serves alone until the next is upgraded. A farm cannot go back to the earlier release but from a backup. The same version of a job may have further fields after an upgrade than before it.
