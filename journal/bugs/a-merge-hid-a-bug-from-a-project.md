# A merge across projects hid a bug from one project's nights

**Found by** an independent check of nights at 8c64a323. The night replayed no bug, and passed.

**Cause.** A bug had only the project of its smallest result.

**Fix.** A bug belongs to the project of each of its failures. A check replays the traces of its own project, and cannot call the bug fixed while another's are in it.

**Test.** `test_a_merge_across_projects_hides_the_bug_from_neither`.
