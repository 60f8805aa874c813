# The fleet page counted a form whose media file was withdrawn

**Found by** a tester, who withdrew a form's media file. Collect was offered no form, but `fleet --assignment` said "yes".

**Cause.** `AssignedTitles` required only the live titles among a form's required names.

**Fix.** A form is received only if one of its names has a live file for each required name, and no correction of such a file
has ended under another. A form that computes media names is still offered after one of those is withdrawn, so its
listing states how many of its required names are optional. Release 0.4.0 required only constant names, so the default is 0.

**Cost.** 3 bytes in the entry of a form that computes media names. A phone on 0.4.0 still reports the form as received. The page
shows each phone's last report, so one that has not heard of the withdrawal counts too; Collect still has the form there.
Listings of 0.3.0 [name no media](fleet-counts-upgraded-form-without-media.md).

**Test.** `AssignmentTest.titleIsNotReceivedAfterTheWithdrawalOfAFileThatItRequires` and the three tests after it.
