# An error in one job could end a coordinator or a worker, or be met again for ever

**How it showed.** A job whose log could not be decoded was taken and dropped every 10 s, with no reason. By reading, an error in counting a job's tasks ended its coordinator, and then the next one.

**Found by.** An independent review of `422eb5c`.

**Cause.** Only some of the calls into a job were guarded, and the log was decoded outside the guard.

**Fix.** Any error in a job's tenure, other than the stores' or the machine's, fails that job with the error as its reason. A coordinator logs an error in one call or order, and carries on. A worker fails a task whose answer cannot be encoded.

**Test.** `test_a_job_whose_history_cannot_be_decoded_fails_with_a_reason_and_is_left_alone`, `test_an_error_in_one_job_fails_that_job_alone`, `test_an_answer_that_cannot_be_put_in_a_message_ends_no_worker`, `test_an_error_of_a_coordinators_own_disk_fails_no_job`.
