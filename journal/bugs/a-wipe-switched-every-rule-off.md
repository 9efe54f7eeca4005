# A wipe switched off the `reach` rules of every input

**How it showed.** A wiped backup cleared its cluster's ACLs. Forbidden frames flowed, and the run passed with no warning.

**Found by.** An independent check of single runs at 0a0dabb9.

**Cause.** Any wipe was taken to have undone any input.

**Fix.** An input's rules stay in force unless the wipe may have taken their only copy: the machine was told of it by itself, or no majority of its group has kept its folders since a sound settle, or the input is newer than that settle. The run then warns.

**Test.** `test_a_wipe_voids_an_inputs_rules_only_if_it_may_have_taken_their_only_copy`.
