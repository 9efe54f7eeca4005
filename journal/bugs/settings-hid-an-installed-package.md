# A file of settings hid an installed package from the Action

**How it showed.** The Action passed a change's new crash as one that "the base has too". The controller was an installed Python package, and its target carried `PACKAGE.yaml`, or a launcher with no `.py`. It also passed a change that only raised the version of such a package in `requirements.txt`.

**Found by.** An independent check of the clients.

**Cause.** The name of any carried file or folder was taken for a carried module, and only files that end in `.py` were read for imports. Of `import os, acme`, only the first name was seen.

**Fix.** Only Python's own kinds of file are modules. Scripts with no suffix, or with `#!`, are read too, and every name of an `import` counts. A change to a list of Python's dependencies is in doubt if the target imports any installed package, and has no bundle or `install` of its own.

**Test.** `test_whatever_its_launcher_and_its_settings_are_called`, `test_and_so_is_a_new_version_of_such_a_package`.

**Cost.** An old bug fails such a change, until the Action is given a `build-command`.
