# An image's seed was overwritten

**How it showed.** Replicas of an image with `ENV PYTHONHASHSEED=0` got random values, and so disagreed.

**Found by.** An independent review of the design at 8c64a323.

**Cause.** The drawn seeds were laid over the image's variables.

**Fix.** The image's variables count as `env` does.

**Test.** `test_a_seed_that_an_image_pins_keeps_its_value` in `tests/builds/test_images.py`.
