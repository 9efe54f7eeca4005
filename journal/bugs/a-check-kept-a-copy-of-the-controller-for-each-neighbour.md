# The check of a fix kept three copies of the controller for each neighbour

**How it showed.** The check of a true fix of a narrow race took 985 MB of memory for a controller with 1 MiB of files. For one with 38 MiB that comes to over 35 GB,
so the command would be killed before it had an answer. A night checks 32 bugs at once.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Each neighbour was encoded as a whole trace file, and then decoded for its cover and for each build's replays. That went unnoticed with twenty neighbours and small controllers. There are now up to 300.

**Fix.** The neighbours of a result share its decoded trace, and differ only in their plans. One is encoded only when it is sent to a farm, and its bytes are not kept.

**Test.** `tests/fixes/test_moved.py::test_the_neighbours_of_a_result_share_one_copy_of_the_controllers_files`.

**Still open.** A farm is sent each neighbour as a whole trace, and keeps it for good, as it does any result. That is 60 to 300 times the result's size for each bug whose fix is checked there.
Later checks of the same result send the same files, which take no more room. But the log of each replay holds the controller's files too, and is also kept for good, so every check adds as much again, or more.
A real fix must therefore store those files apart from all traces and logs, which changes the format. To send only the plan needs a change to the requests, the workers' tasks and the audits, which has not been tried.
A controller whose large files are a `bundle` is spared, since a trace only names that. `test_a_farm_need_not_store_the_controllers_files_once_for_each_neighbour` shows it, and is expected to fail.
