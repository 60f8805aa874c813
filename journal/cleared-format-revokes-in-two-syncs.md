# A cleared id format revoked workers in two syncs

A tester cleared the format `"CHW-"000`. `sync --apply` invited 7, and a later `--revoke-missing` revoked CHW-007.

**Cause.** The check compared missing devices only with ids that had no invitation.

**Fix.** With `--revoke-missing`, it compares enrolled devices with invited ids too.

**Cost.** A departed `relay-2` must be revoked by name while worker 2 is only invited.

**Open.** The first run still invites 7, because CHW-7 and an unlisted `relay-7` look alike; refusing both blocked valid
registers. Once 7 is enrolled, for example by `--directories`, `--revoke-missing` revokes CHW-007. A fix needs the raw
value of the cell to be stored at enrolment, which was not tried.

**Test.** `SyncCommandTest.invitedIdDoesNotReplaceItsFormattedId`; `enrolledIdDoesNotReplaceItsFormattedId` is expected to fail.
