# By default, a farm's passwords crossed the network in the clear

**How it showed.** `winnow configure --stores s1,...` made a farm with no TLS unless it was given `--tls`, and refused to turn TLS on later.

**Found by.** A reading of what the documents admitted at 8c64a323.

**Cause.** TLS was off by default, to spare clients the farm's certificate.

**Fix.** A farm gets TLS when it first has an address that is not loopback, unless `--no-tls` is given. `--tls` turns it on for a farm that exists.

**Test.** In `tests/farm/operate/test_commands.py`: `test_a_farm_that_leaves_loopback_has_tls_unless_that_is_declined` and `test_a_farm_that_turns_tls_on_keeps_its_tokens_and_answers_nothing_in_the_clear`.

**Cost.** Clients of a new farm need `WINNOW_CA_FILE`, and its machines need clocks that are about right. To turn TLS on, every node must stop once. What TLS costs in speed was not measured.
