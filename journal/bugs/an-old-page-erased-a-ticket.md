# A bug's page erased a newer ticket and owner

**How it showed.** While a bug's page was open, somebody linked a ticket and assigned an owner. The visitor then changed only the title, and both were gone.

**Found by.** An independent check of the clients.

**Cause.** The form wrote all three of its fields.

**Fix.** The form says what it showed, and only the fields that the visitor has changed are written.

**Test.** `tests/farm/frontend/web/test_pages.py::test_a_new_title_from_an_old_page_leaves_a_newer_ticket_and_owner_alone`.
