# Search results kept a deleted note

A tester saw it in a browser: with a query open, a note that a colleague had answered and deleted still showed as new,
with its text.

**Cause.** A text search was repeated only when the inbox grew.

**Fix.** It is repeated after any commit, like the plain list.

**Cost.** An open search reads the inbox again at most once in each poll of 2 s.

**Test.** `OpenNoteTest.searchResultsFollowADeletionElsewhere`.
