# `winnow tickets` overwrote an edit that was made while it ran

**How it showed.** A ticket that a person linked on the farm during a run was replaced by a new issue.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** The bugs were read once, at the start, and edited from that copy.

**Fix.** Each bug is read at its turn, and its edit holds only if its ticket and owner are still as they were read.

On GitHub's side this stays open: an edit that is saved between the last read of an issue and the write that follows at once is overwritten. We know of no conditional write for an issue, and the answer to a write shows only the new text, so a check afterwards sees nothing. Keeping Winnow's section in a comment of its own would close the gap. That was not built: it changes every filed issue, and could not be tried against GitHub.

**Cost.** One more request to the farm for each bug.

**Test.** `tests/farm/tickets/test_command.py::test_a_ticket_that_a_person_links_while_the_command_runs_stays`. `test_a_note_that_is_saved_between_the_last_read_and_the_write_stays` in `test_keeping.py` is expected to fail.
