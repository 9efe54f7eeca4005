# A bug's page overwrote another person's edit

**How it showed.** After Back, a save of the ticket brought an old owner back. A title landed on the bug into which its own had been merged. Two saves of one field overwrote each other, and a save after signing out vanished. A merge muted a bug and hid a ticket with no word.

**Found by.** An independent trial of the pages in a browser, at 8c64a323.

**Cause.** The form knew what it had shown, but nothing compared that with the bug as it was when the change was saved. The browser restored typed text beside fresh hidden fields.

**Fix.** `Triage.provided` checks the shown bug and values on the very state on which the decision is appended. A refusal repeats what was typed. The forms are not restored by the browser. The confirmation of a merge says what becomes of the notes, and a bug's page lists all its tickets.

**Cost.** None.

**Test.** `tests/farm/frontend/web/test_edits.py`.
