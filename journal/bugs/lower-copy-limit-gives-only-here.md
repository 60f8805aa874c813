# A changed copy limit gave a wrong location

**Found.** A tester exported a note with a limit of 3 and restarted with 2. The note was `only_here`.

**Cause.** `TakerLog.readWhereabouts` compared the tokens with the present limit. The same could hide a carrier,
or call a note that never left `unconfirmed`.

**Fix.** The outbox row stores the limit with which the note was saved, and an exported note is never
`only_here`. A note that was sealed again is compared with the larger of both limits.

**Cost.** Optional tag 24 of an outbox row. A note saved by 0.4.0 is still compared with the present limit,
unless it is exported.

**Test.** `NoteFileTest.locationIsIndependentOfALaterCopyLimit`.
