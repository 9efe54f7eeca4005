# Signing out ends a cookie

**The problem.** The cookie was a fixed hash of the token, so a copy of it worked after its browser had signed out.

| Option | |
|---|---|
| A session in the ledger for each sign-in | nobody could sign in to see the farm's state while the stores have no quorum |
| Sign each cookie with the hash that the ledger has | a stolen backup could then make cookies |
| Sign each cookie with the coordinators' secret, and put sign-outs among the ledger's revocations | chosen |

A token that may only read can now write to the ledger, by signing out. Each coordinator therefore takes two sign-outs a second at most.
With no quorum, the browser forgets its cookie, and the page says that a copy would still work.
