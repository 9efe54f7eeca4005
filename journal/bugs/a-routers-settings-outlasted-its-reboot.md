# A router's settings outlasted its reboot

**How it showed.** Sysctls, policy rules, MTUs and routes in high tables were still there after `switch-up`. That hid a router which fails to restore them, and crashed one that adds them under `set -e`.

**Found by.** An independent check of routers.

**Cause.** A reboot undid a list of things, and the kernel has many more.

**Fix.** A reboot gives the router a new network namespace, and the list is gone. The namespace belongs to the router's old user namespace, so no other command gains a right meanwhile.

**Test.** `test_a_router_boots_with_a_new_kernel_and_no_more_rights`.
