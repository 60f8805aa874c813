# One imported note stopped members from copying their inboxes

**Found by.** A tester.

**Symptom.** A member imported the note file of a worker who was enrolled two entries beyond her roster. Her colleague
then copied neither that note nor any later one.

**Cause.** A device passed on only the contiguous part of its roster. The colleague could not verify the note, and a
feed stops at such an item so that none is skipped.

**Fix.** A member sends the entries beyond that part before it serves a feed. They have a record of their own, as the
usual one implies that its sender has all earlier entries. Skipping the item was rejected, as the imported referral
would stay on one phone.

**Cost.** Those entries are sent in each session between members until the roster is complete. A 0.4.0 member ignores
them.

**Test.** `CopiedEntryTest.importedNoteOfASenderBeyondTheRosterIsCopied`.
