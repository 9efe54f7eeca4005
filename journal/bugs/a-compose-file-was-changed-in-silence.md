# `init --from` changed a service in silence

**How it showed.** A bind mount in the long form became an empty folder, a tmpfs outlasted crashes, a nested default stayed as text, and `command: []` ran the image's arguments.

**Found by.** An independent check of images and routers at 8c64a323.

**Cause.** The reader ignored `type`, matched variables without nesting, and took an empty command for none.

**Fix.** Each is carried over, or named as left out. So is a mount that was read-only.

**Test.** `test_the_less_common_forms_of_a_compose_file_are_carried_over_or_named`.
