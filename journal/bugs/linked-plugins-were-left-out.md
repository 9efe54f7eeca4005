# Linked plugins were left out of a build

**How it showed.** A controller that finds its plugins by looking crashed when it was run by hand, and had "no violation" under Winnow. The plugin lay in a linked folder, under `files = ["**/*.py"]` or behind a relative link out of a bundle.

**Found by.** An independent check of the clients.

**Cause.** Python's `**` does not go into linked folders. And only a bundle's absolute links were looked at, so a relative one led nowhere in the unpacked copy.

**Fix.** `**` goes into linked folders, as a named folder already did. It passes over hidden ones, such as a linked `.venv`, and over a virtual environment of any name, and searches each folder for further links only once. An independent check found that it otherwise never ended among packages that link to each other. A link that climbs out of a bundle is treated like an absolute one: it is rewritten if it comes back in, and refused if it leads to the rest of the working tree.

**Test.** `test_a_glob_with_two_stars_goes_into_a_linked_folder` and the two tests after it, `test_a_relative_link_out_of_a_bundle_is_refused_unless_it_comes_back_in`.

**Cost.** Such a glob may carry more files than before, such as those behind Bazel's links, which may well be plugins. If they are too many the target is refused, and the glob must be narrowed. And such a bundle needs a copy in place of its link.
