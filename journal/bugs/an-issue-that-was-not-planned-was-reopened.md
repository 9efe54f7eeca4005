# `winnow tickets` reopened an issue that a person had closed as not planned

**How it showed.** A merge closed an issue. A person undid the merge, reopened the issue, and later closed it as not planned. The next run reopened it.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The marker of Winnow's closing outlasted the person's reopening, so the second closing was taken for Winnow's.

**Fix.** A run that finds the issue open, with the reason for closing it gone, removes the marker. If no run came between, a closing that is later than Winnow's comment is a person's, and stays. That comment can fail to follow, so the marker also says by when Winnow's own closing was over.

**Cost.** One listing of comments before a closing is undone.

**Test.** `tests/farm/tickets/test_keeping.py::test_an_issue_that_a_person_reopened_and_closed_as_not_planned_stays_closed`, `test_a_duplicates_issue_whose_closing_got_no_comment_is_reopened_unless_a_person_closed_it`.
