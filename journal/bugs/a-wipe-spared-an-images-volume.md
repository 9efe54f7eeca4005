# A wipe spared an image's volume

**How it showed.** A controller that keeps its data in a `VOLUME` lost nothing under `controller-wipe`, so the run tested only a restart.

**Found by.** An independent attempt to break earlier fixes, as a lead from the code.

**Cause.** Only `{state_dir}` and `{data_dir}` were emptied.

**Fix.** A target now records its images' volumes, and a wipe puts the image's own files back in them. Stored traces have no such list, and replay as they were recorded.

**Test.** `test_a_wipe_makes_an_images_volume_as_new`.
