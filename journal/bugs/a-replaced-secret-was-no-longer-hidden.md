# A controller could read other machines' keys, and after `winnow configure` the other secrets too

**How it showed.** The configuration's folder lay inside a `readable` one. A submitted controller read `machines/*.key`. After `winnow configure --workers`, it read `coordinator.json` and `store.json` too.

**Found by.** An independent check of the operator's tools.

**Cause.** `machines` was not among the hidden paths. And a file was hidden by a mount over it, which Linux drops in every sandbox once the file is replaced.

**Fix.** `machines` is hidden. In place of the folder of a hidden file, a sandbox has an empty one, in which each other entry is shown by itself. Where that cannot be done, the worker does not start, and says which secret to move.

**Test.** `test_a_shown_folder_gives_away_no_key_even_once_the_configuration_is_written_anew`, and the two tests that follow it.

**Cost.** A job does not see entries that are added to such a folder after its sandbox has started. Inside a `writable` folder, what a job adds beside a secret is not kept. A worker does not start with a secret directly in a folder that is listed under `writable`, or in a shown one that cannot be listed or has over 500 entries.
