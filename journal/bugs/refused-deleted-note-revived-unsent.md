# A note that was refused, deleted and revived by a restore was neither posted nor set aside

**Found by** a tester, with a backup from between the note's arrival and its refusal.

**Cause.** A review dropped the refusal of a deleted entry, and only an entry's first handling set the cursor's deleted
bit. The record of a posted note with pending files was dropped in the same way.

**Fix.** The review sets that bit when it drops either record.

**Cost.** After such a restore, the entry and its files are posted again, even if the backup has the `set_aside` mark.

**Test.** `InboxReaderTest.refusedAndDeletedNoteThatARestoreRevivesIsForwarded` and
`incompleteAndDeletedNoteThatARestoreRevivesIsForwardedAgain`.
