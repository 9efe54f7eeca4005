# One team's controller could read the other teams' builds

**How it showed.** A campaign whose command ran `find $WINNOW_INSTALLS` and `cat` showed a file of another team's bundle in its own status.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** Every sandbox showed the whole folder of installs, because a spare child starts before its job is known.

**Fix.** A sandbox hides that folder, and shows only the layers of the build that it runs. A spare shows none, so a build with layers gets a new child, as does one whose layer has been replaced. An `install` command sees only the folder that it fills.

**Test.** `tests/farm/worker/test_installer.py::test_neither_an_install_nor_a_controller_can_read_another_build`.

**Cost.** A job with a bundle, an image or an `install` command cannot use the spare child, so it starts one more child on each worker. That was not measured.
