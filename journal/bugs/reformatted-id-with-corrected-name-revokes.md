# A new prefix with a corrected name revoked a worker

A tester changed `"CHW-"000` to `"CHW"000`, and added a surname. `--revoke-missing` revoked CHW-007. It was a regression from
[comparing names](suffix-format-blocks-revocation.md).

**Cause.** Any difference between two names proved that they were two people.

**Fix.** Only names whose words all start with other letters do. Comparing whole words still revoked Juma for Jumah, as
another tester found, so the first three characters are compared.

**Cost.** Relatives whose ids have one number can need `revoke` by name. So does a worker 2 while a `relay-2` is only invited;
the error says so.

**Test.** `FormattedIdTest.changedPrefixWithACorrectedNameRevokesNoDevice`.
