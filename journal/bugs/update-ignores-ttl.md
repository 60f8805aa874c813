# `publish --update` ignored `--ttl`

A tester extended a title's lifetime with status 0, and it expired at its old time.

**Cause.** Only an upload reads that option. `--withdraw` likewise ignored `--assign`, and ended the title everywhere.

**Fix.** Both refuse the options that they do not apply.

**Cost.** None.

**Test.** `LibraryCommandsTest.optionThatWouldBeIgnoredIsRefused`
