# Late news of an only member's replacement gave no warning

A tester replaced a facility's only handset on the day of an unread referral. Its sender heard of that on day 11, and
showed `delivered` with no warning. The same history with a wipe warned.

**Cause.** The time of the news counted as the time of the loss, which was then outside the note's loss window.

**Fix.** A facility member's replacement is dated, as a revocation is, and that date is the time of the loss. It only adds
warnings. As the date may be wrong, the loss counts as no earlier than the sender's last note that the facility confirmed.

**Cost.** The entry has tags 4 to 6, which release 0.4.0 skips. If the programme's date is behind or the sender's is ahead, the
notes of one loss window before that last note can warn falsely.

**Still open.** `facility remove`, and a replacement that 0.4.0 signed, have no date. Dating a removal needs a new field in
a facility's entry, and was not tried.

**Test.** `SoleMemberTest.lateNewsOfAnEarlyReplacementWarns`, `replacementAfterTheLossWindowGivesNoWarning` and
`backdatedReplacementWarnsOfRecentNotesOnly`. `lateNewsOfAnEarlyRemovalWarns` is expected to fail.
