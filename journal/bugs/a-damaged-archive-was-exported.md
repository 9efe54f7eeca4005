# A standalone file enclosed a damaged archive

**How it showed.** One bit of a bundle's archive flipped. The export exited with 0, and its file was refused on another machine.

**Found by.** An independent review of the design at 8c64a323.

**Cause.** Packing, exporting, reading a standalone file, uploading and fetching each took the archive's existence for its soundness.

**Fix.** All five ask `has_archive`, which checks the hash and sets a damaged archive aside. It is then packed again from its folder, or taken from the farm or the standalone file.

**Cost.** Each command that reads a target with a bundle or an image hashes its archive once.

**Test.** `test_a_standalone_file_encloses_no_damaged_archive` and its two neighbours in `tests/builds/test_bundles.py`.
