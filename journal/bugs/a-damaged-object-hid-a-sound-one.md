# A damaged object in a bucket hid the sound copy that was submitted to mend it

**How it showed.** On a bucket farm that had been restored, one bit of a result flipped in the bucket. The result was submitted again and acknowledged, but could still not be fetched, and a backup left it out as damaged.

**Found by.** An independent check of the running farm.

**Cause.** A worker saves a blob as generation 0, and a coordinator of a restored farm under a higher one. So the second copy did not overwrite the first, and a store read only the first that it found.

**Fix.** Where one generation is damaged or too short, the store goes on from the same chunk with the next. It says "damaged" only once it has tried them all.

**Test.** `test_a_damaged_object_does_not_hide_a_sound_one_of_another_generation`.

**Cost.** One more listing for each read of a damaged object, which stays in the bucket.
