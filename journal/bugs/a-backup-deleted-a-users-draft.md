# A backup deleted any folder named .draft-*

**Found by** an independent check at 8c64a323.

**How it showed.** By reading the code.

**Cause.** It took the name for proof that the folder was its own.

**Fix.** A backup marks its draft, and removes only marked ones. An earlier release's abandoned draft stays.

**Test.** In `tests/farm/operate/test_slips.py`.
