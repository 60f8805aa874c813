# The fleet page counts a form whose media file was withdrawn

Open. A tester withdrew a form's media file. Collect was offered no form, but `fleet --assignment` said "yes".

**Cause.** `AssignedTitles` requires only the live titles among a form's required names.

**Fix.** None yet, and none was run. Requiring every name would be wrong for a form that computes media names: its
listing also requires each file that it may use, and it is still offered after one of those is withdrawn. A listing
does not distinguish the two kinds, so a fix needs a new field in `TitleStatement`.

**Test.** `AssignmentTest.titleIsNotReceivedAfterTheWithdrawalOfAFileThatItRequires` is expected to fail.
