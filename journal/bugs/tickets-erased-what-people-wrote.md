# `winnow tickets` erased a person's notes, and undid a person's title

**How it showed.** A person deleted the last line of Winnow's section of an issue, with the hidden marker behind it, and wrote notes there. The next run added a second section, and the one after that replaced both, with the notes between them. And once a bug had been renamed, each run overwrote any title that a person gave its issue.

**Found by.** An independent check of the clients.

**Cause.** A section ran from the first opening marker to the first closing one, whatever lay between. The title was compared with the issue's, and not with the one that Winnow had last written.

**Fix.** A section holds no other opening marker, so what is left of the old one stays as people's text. The section notes the bug's title in a hidden marker, and the issue's title is set only when that changes.

**Test.** `test_no_news_changes_an_issues_text_or_title`.

**Cost.** The issue of a bug that was renamed before this change is updated once more, and gets the bug's title that one time.
