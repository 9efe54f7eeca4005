# The check of a farm did not read some acknowledged traces back

**How it showed.** In two of three runs with the full load, `python -m chaos` said that a trace "could not be read back at the end". It had never asked for that trace, which had three sound copies.

**Found by.** An independent check of the running farm.

**Cause.** The audit read the traces of a list to which each client had to add its own. The client that repeats its keys did not, so its traces were read only if a job named them.

**Fix.** The recorder notes every receipt as it writes it into the history, and the audit reads all of those. The repeating client's traces now also count where a backup or a lone store is checked.

**Test.** `test_a_trace_that_no_job_names_is_read_back_whichever_client_sent_it`.
