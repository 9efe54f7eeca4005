# A stolen admin token outlived `--rotate-secrets`

**How it showed.** After the documented remedy for a break-in, all three tokens of the stolen `coordinator.json` still worked, and so did any that the intruder had made with them.

**Found by.** An independent review of `422eb5c`.

**Cause.** A rotation left tokens alone on purpose, and only a docstring said so.

**Fix.** It replaces the file's tokens, and sets a new random `rotation` in that file. A token that is made by command records that value, and is void under any other. An intruder cannot know the next value, even one who could write to the ledger. The command says that the webhook's secret and the bucket's keys must be changed by hand, since others hold them too.

**Test.** `tests/farm/operate/test_commands.py::test_nothing_in_a_stolen_coordinators_file_works_after_the_secrets_are_rotated`. The older test of a rotation used the old admin token afterwards, and now uses the new one.

**Cost.** Every user needs a new token after a rotation.
