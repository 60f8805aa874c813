# A new prefix that was enrolled revokes the former ids

A tester changed the format of a register without names from `"CHW-"000` to `"KE-"000`. `sync --directories` enrolled the new ids,
and a later `--revoke-missing` revoked the old ones.

**Cause.** Two enrolled ids with different prefixes, and no common name, count as two devices.

**Fix.** None. Refusing them was tried, and [blocked the revocation of B-024 beside A-024](suffix-format-blocks-revocation.md).
The roster and the register are the same in both cases.

**Cost.** The previews list the enrolments and the revocations.

**Test.** `FormattedIdTest.changedPrefixThatWasEnrolledRevokesNoDevice` is expected to fail.
