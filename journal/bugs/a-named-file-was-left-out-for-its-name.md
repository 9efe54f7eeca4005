# A file that a command named was left out of the build, if it was hidden or had a sign in its name

**How it showed.** A controller was given `{here}/.env`, and took its defaults since that file had not been carried. `winnow record` found no violation, and `winnow fixed` called a bug fixed once `prod.env` had been renamed to `.env`.

**Found by.** An independent check.

**Cause.** A path after `{here}/` had to begin with a letter or a digit, and ended at the first sign such as `+` or a space.

**Fix.** A path may begin with any character, and each such sign may end it or belong to it. Every reading that is a file is carried.

**Test.** `test_a_file_that_a_command_names_is_carried_whatever_its_name` in `tests/trace/targets/test_target_file.py`.

**Cost.** The digest of such a build changes, and its traces now carry that file, with any secrets in it. So does a hidden stamp of a build by hand, which `prepare` only tests for: the build is then skipped, as with a stamp of any other name. Keep such a stamp in `{state_dir}`.
