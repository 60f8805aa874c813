# A digit suffix in the id format blocked every revocation

**Found by** a tester. The format was `000"-24"`, and a worker had the number 24.
It was a regression from [refusing cleared formats](cleared-format-revokes-in-two-syncs.md).

**Cause.** The last 24 of 024-24 was taken for its number, so 015-24 seemed to be 24 in another format.

**Fix.** Every occurrence of the number is tried. A formatted id that is enrolled, or has another name, no longer matches by its number,
so A-024 does not block the revocation of B-024 either.

**Cost.** If an export changes a row's prefix and every word of its name, `--revoke-missing` revokes the former id. The preview lists them.

**Test.** `FormattedIdTest.formattedWorkerDoesNotBlockARevocation`.
