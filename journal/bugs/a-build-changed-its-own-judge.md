# An image or a template changed what judged its build

**How it showed.** `fixed` passed unchanged code in three ways: the new image pinned `PYTHONHASHSEED`; it set a laxer limit for an invariant whose command was also `ready`; or a router's template held a laxer invariant.

**Found by.** An independent check of images, routers and fixes at 0a0dabb9.

**Cause.** The rules that keep the recorded judge were older than images and routers. And whether a command ran in the image was decided by comparing its words.

**Fix.** An image's variables are unpinned like `env`, the caller says what runs in the image, and the recorded templates are filled in for the judge.

**Test.** The last two in `tests/builds/test_images.py`, and `test_a_laxer_invariant_among_the_routers_templates_fixes_nothing`.
