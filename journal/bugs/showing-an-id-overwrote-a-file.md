# Showing a trace by its id overwrote the user's file

**How it showed.** A developer had recorded a variation of a bug as `48cc6c.trace`. `winnow show 48cc6c` replaced it with the farm's result. So did `replay`, `verify`, `report`, `export` and `minimize`.

**Found by.** An independent check of the commands at 6ab5cabb.

**Cause.** The fetched trace was saved as `ID.trace`, a name that the user had not given as an output.

**Fix.** It goes to the first of `ID.trace`, `ID-2.trace` and so on that is free, or has those very bytes. The note says which.

**Cost.** A bug whose result has since become smaller is fetched under a new name, and the old file stays.

**Test.** `test_a_trace_that_is_shown_by_its_id_replaces_no_file_of_that_name`.
