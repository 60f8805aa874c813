# Unread urgent notes were listed under "Other notes"

A tester saw it in a browser: with 110 unread, 10 stood under that heading.

**Cause.** The second list left out only the first list's page.

**Fix.** It leaves out every unread urgent note. The first list already counts those beyond its page.

**Cost.** None.

**Test.** `InboxScreenTest.unreadUrgentNotesBeyondTheFirstPageAreNotListedAsOtherNotes`.
