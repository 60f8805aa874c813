# A retraction missed the other copy of a resent note

A tester saw it in a browser: a note arrived, expired at its sender and was sent again. After either copy was
retracted, the other still opened as a valid urgent note.

**Cause.** `NoteRecalls.retractNote` knew only the one message id.

**Fix.** It retracts every note of the resend chain with the same destination and body, and the dialog says so. A
cancellation still applies to one copy: a sender may cancel a resend because the first copy has arrived.

**Cost.** One retraction for each copy. A retraction scans the earlier outbox, as only the earlier note stores the
link.

**Test.** `RecallScreenTest.retractionCoversEveryCopyThatWasSentToItsRecipient`.
