# pytest tested another target under `--rootdir`

**How it showed.** `suite/pytest.ini` named `ctl/target.toml`, which was buggy. With `--rootdir=.`, another `ctl/` was tested, and passed.

**Found by.** An independent check of the verdicts on builds at 3cb07e16.

**Cause.** The plugin's paths started from the rootdir. pytest's own start from the file that holds them.

**Fix.** So do the plugin's.

**Test.** `test_pytest_finds_the_target_from_its_settings_file_whatever_the_rootdir`.
