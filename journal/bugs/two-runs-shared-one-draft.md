# Two runs shared one draft, and a saved trace was lost

**How it showed.** Two containers wrote traces whose names agreed in their first 50 characters. One said that its failing trace was saved, and that file was the other's draft.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** A draft was named after the start of its file's name and the process id, which containers and threads share. A writer also removed whatever had that name.

**Fix.** The name has a random number, and nothing is removed to make way for it.

**Test.** `tests/trace/test_saving.py::test_two_writers_of_one_process_id_share_no_draft`.
