# A code from another copy missed an earlier edit or renaming

- **Found:** by a tester. The worker was enrolled in a second village with the former name, and a replacement undid an edit.
- **Cause:** codes followed only the difference between two rosters, so one that arrived afterwards never got it.
- **Fix:** a record has its village's index and the version of the device that it replaces. Each merge of invitations applies what has changed since.
- **Cost:** two more named counts in a record, and a push with open codes reads the roster's villages. A code that only 0.6.0 has handled lacks them.
- **Tests:** `InvitationMergeTest.codeThatArrivesFromACopyFollowsAnEarlierRenaming`, which now issues its code as a copy does, and `replacementThatArrivesFromACopyKeepsAnEarlierEditAndItsOwn`.
