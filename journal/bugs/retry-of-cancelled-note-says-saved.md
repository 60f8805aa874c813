# "Saved on this phone" for a note that would never go

A tester saw it in a browser: a send lost its answer, the note was cancelled in the outbox, and Send then cleared the
draft with a success.

**Cause.** A repeated send returns the first answer, whatever has happened since.

**Fix.** The app reads the note after each send. If it was cancelled, retracted or deleted, or has failed, the draft
stays with a new key and says so.

**Cost.** One more call for each send.

**Test.** `DraftScreenTest.retryOfACancelledNoteKeepsTheDraftAndSendsItOnRequest`.
