# Listing another copy expired a code in the live directory

**Found by** a tester, who ran `program invitations` on a copy in which a colleague had replaced a code. The original directory then
refused its own code. It was a regression from [updating superseded corrections](restore-applies-superseded-correction.md).

**Cause.** The read recorded the copy's revision in the corrections file, which all copies of a programme share.

**Fix.** [Listing records nothing](unlocked-read-loses-correction.md).

**Cost.** None beyond that fix's.

**Still open.** A command that loads the copy's invitations for editing, even a preview of `sync`, still records the revision. The original
is then treated as a restored backup of that copy. No fix was tried, for lack of time.

**Test.** `InviteCommandTest.listingAnotherCopyChangesNoInvitation`, and `previewInAnotherCopyChangesNoInvitation`, which is expected to fail.
