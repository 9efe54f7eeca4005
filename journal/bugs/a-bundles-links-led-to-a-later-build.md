# A bundle's absolute links led to a later build

**How it showed.** A bundle had a link to one of its own files, by an absolute path. After a rebuild, the unpacked copy of the old bundle gave the new file. A link to a program elsewhere in the working tree did the same, and both builds then had one hash.

**Found by.** An independent check of the operator's tools, by reading. A test then showed it.

**Cause.** Links were packed as they were written.

**Fix.** An absolute link that leads back into the bundle is packed as a relative one. A target is refused if such a link leads to anything else in its git repository, or in its own folder if it is in none. A link to the system stays, as does one that a root file system means for itself. To pack what the link leads to was considered, but that may be the whole tree, and a program often cannot be moved by itself.
A target is also refused if a `.pth`, `.egg-link` or `direct_url.json` file of its bundle has Python import from that tree or the bundle's own folder by an absolute path, as after `pip install --editable`.

**Still open.** A bundle can still reach code outside it: by a path in one of its scripts or programs, by a link to a build tool's cache outside the tree, or by any link if the target's folder is the home folder. Such a path cannot be told from one to installed software, nor from the harmless ones that every virtual environment and every program with debugging symbols holds. Bundles that were packed earlier keep their links. To hide the working tree from a run [was tried, and gave wrong verdicts](../a-build-is-a-frozen-tree.md#hiding-the-working-tree-failed).

**Test.** `tests/builds/test_bundles.py::test_an_absolute_link_within_a_bundle_leads_to_the_copy_and_not_to_a_later_build`, the two after it, and `test_an_editable_install_of_the_working_tree_is_refused`. Later, replays learned to [notice such code](../a-build-is-a-frozen-tree.md#noting-what-a-run-reads).

**Cost.** A bundle with such links gets another hash, or is refused. Reading a target walks its bundle twice more.
