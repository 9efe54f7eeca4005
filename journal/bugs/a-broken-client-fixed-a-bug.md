# A build whose client was broken passed as fixed

**How it showed.** The input's command had failed in the recording too, so the same failure was forgiven, though the input no longer reached the controller.

**Found by.** A reading of the documents at 8c64a323.

**Cause.** Nothing asked whether the client was still the recorded one.

**Fix.** The check is inconclusive if such a command always fails, and names a file, bundle or install that has changed.

**Cost.** A true fix is inconclusive too if it changes such a client, until that is among the judge's files.

**Test.** `test_the_verdict_lists_the_inputs_whose_commands_failed_as_they_did_in_the_recording`, which had expected the broken client to pass.
