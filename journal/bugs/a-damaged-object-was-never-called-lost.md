# A damaged object in a bucket was never called LOST

**How it showed.** A fetch said that every copy was damaged, and `winnow stores` went on exiting with 0.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** Nothing noted the damage, and the search for lost blobs trusted the bucket's listing.

**Fix.** A store that meets a damaged object writes an empty `.damaged` file beside it. `winnow stores` reads each such blob in full, so the alarm ends once it has been saved again. Damage that nobody has read is still left to the bucket's own checks.

**Test.** `tests/farm/operate/test_lost_blobs.py::test_an_object_in_a_bucket_is_lost_from_a_failed_check_until_it_is_saved_again`.
