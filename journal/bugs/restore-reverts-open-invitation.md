# A restore reverted the corrections of an open invitation

**Found by** a tester. The card enrolled its worker in a misspelled village, with a withdrawn right to publish.

**Cause.** Only the programme directory had a code's details.

**Fix.** `InvitationCorrections` keeps each corrected invitation's latest details beside the roster's copy. Reading
`invitations.json` applies them to [a lower revision](correction-history-reverts-later-edit.md).
Like [a cancellation](restore-reopens-cancelled-code.md), a correction is lost without that file.

**Cost.** One more write for each correction. Discarding roster changes does not discard these.

**Test.** `InviteCommandTest.restoreRevertsNoCorrection`.
