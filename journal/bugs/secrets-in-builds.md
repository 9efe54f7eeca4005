# Builds carried secrets to whoever could read a trace

**How it showed.** A bundle that an earlier release had packed still had its `.git`, with any token in it, and a farm gave it to every token of the team that may read. A `.env` or a private key went into every trace if a glob matched it, or a command named it.

**Found by.** The project's own changelog and journal.

**Cause.** Only `.git` was left out, and only of new builds.

**Fix.** A target is refused if a file of credentials, such as a `.env` that sets a token, would be carried without `files` naming just that file, or if only a command names a private key. To leave such a file out in silence would change the build. A coordinator searches an archive before it first gives it to a token that may only read, and refuses if a git configuration in it has credentials. A token that may submit can have workers run the build, so nothing could keep it from that one.

An old archive cannot be cleaned, since traces name it by its hash, nor deleted, since it may be a failure's only build.

**Not fixed.** New bundles and images are not searched for other secrets: a virtual environment or a root file system has test keys of its own, so a refusal would hit sound builds. A `.git` among an old trace's `files`, or in a standalone trace that was passed on, is not guarded. Only revoking such a token helps there.

**Test.** `tests/builds/test_bundles.py::test_a_secret_goes_into_a_trace_only_if_files_names_it`, and `tests/farm/frontend/api/test_git_tokens.py`.

**Cost.** A reader's first download of an archive from each coordinator waits until that has been read once. A target that relied on such a file must list it.
