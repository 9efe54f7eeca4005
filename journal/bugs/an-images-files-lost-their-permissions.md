# An image's files lost their permissions

**How it showed.** The modes 600, 700 and 1777 became 644, 755 and 755, and a program that checks them was blamed.

**Found by.** An independent check of images and routers at 8c64a323.

**Cause.** An image is kept as a bundle, whose files must be readable by a sandbox's user.

**Fix.** The bundle lists the private, sticky and world-writable modes, and each process's overlay gets them at its first command. That cannot work where the files belong to another user.

**Cost.** Most images are a new build once they are packed again.

**Test.** `test_an_images_private_files_keep_their_permissions`.
