# Renewing an invitation dropped its details

- **Found:** by a tester. After `invite program joy --days 30`, her code enrolled her in the office's village, with no
  name, facility or right to publish.
- **Cause:** `invite` took omitted values only from the roster, and overwrote the earlier invitation. `enroll` ignored it too.
- **Fix:** Both take them from the invitation of an id that is not yet enrolled, whether it is open or expired.
  [So does `--replace`](renewed-replacement-drops-facility.md). Invited devices' villages now count when a new id omits its own.
- **Cost:** Omitting `--publisher` or `--facility` no longer removes it from an invitation. A blank cell does.
- **Tests:** `InviteCommandTest.renewalKeepsOmittedDetails`, `invitedVillagesMakeAnOmittedOneAmbiguous` and
  `dataDirectoryGetsTheDetailsOfTheInvitation`.
