# A file of settings hid an installed package from the Action

**How it showed.** The Action passed a change's new crash as one that "the base has too". The controller was an installed Python package, and its target carried `PACKAGE.yaml`, or a launcher with no `.py`.

**Found by.** An independent check of the clients.

**Cause.** The name of any carried file or folder was taken for a carried module, and only files that end in `.py` were read for imports.

**Fix.** Only Python's own kinds of file are modules. Scripts with no suffix, or with `#!`, are read too.

**Test.** `test_whatever_its_launcher_and_its_settings_are_called`.
