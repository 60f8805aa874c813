# A cleared id format revoked workers in two syncs

A tester cleared the format `"CHW-"000`. `sync --apply` invited 7, and a later `--revoke-missing` revoked CHW-007.

**Cause.** The check compared missing devices only with ids that were new. Without `--revoke-missing`, it ignored an id
that only contained the number.

**Fix.** `--revoke-missing` compares each device that it would remove with every row. Any command refuses a new row that has
an unlisted device's number and name, or, if either has no name, that number without its leading zeros. The error names the line.

**Cost.** A departed `relay-2` must be revoked by name while the register has a worker 2, unless that worker is enrolled and their names differ.

**Open.** An unnamed 7 is still invited beside CHW-7, which has no zeros to lose, and so is one whose name changed too. Nobody is revoked.
If CHW-7 came from a CSV export, the programme and the register are the same as for an unlisted `relay-7` and a new worker 7,
except for the letters of the prefix. Refusing both was tried, and [blocked valid registers](kept-relay-blocks-numeric-id.md).

**Test.** `FormattedIdTest.enrolledIdDoesNotReplaceItsFormattedId`, `invitedIdDoesNotUninviteItsFormattedId` and `clearedFormatAddsNoDevice`.
`clearedFormatWithoutZerosOrNamesInvitesNoDevice` is expected to fail.
