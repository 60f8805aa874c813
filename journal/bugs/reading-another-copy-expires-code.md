# Listing another copy expired a code in the live directory

**Found by** a tester, who ran `program invitations` on a copy in which a colleague had replaced a code. The original directory then
refused its own code. It was a regression from [updating superseded corrections](restore-applies-superseded-correction.md).

**Cause.** The read recorded the copy's revision in the corrections file, which all copies of a programme share.

**Fix.** [Listing records nothing](unlocked-read-loses-correction.md), and neither does a preview. Each correction names the directory in
which it was made, and only a command in that directory updates it from another laptop's revision.

**Cost.** A revision that this laptop has only previewed, or has loaded in another copy while the first [still exists](moved-programme-restores-withdrawn-membership.md), does not supersede its correction.
A correction or cancellation that this laptop itself makes in a copy still applies to the original, as it must to a backup.

**Test.** `InviteCommandTest.listingAnotherCopyChangesNoInvitation`, `previewInAnotherCopyChangesNoInvitation` and
`changeInAnotherDirectoryExpiresNoOtherWorkersCode`.
