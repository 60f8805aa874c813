# A piped replacement stopped after one name

A tester piped a new version of content with two names. One was replaced, and the command failed with "the content is
empty".

**Cause.** The file is uploaded once for each name.

**Fix.** That case needs a regular file, which is checked first.

**Cost.** Such content must be saved to a file.

**Test.** `LibraryCommandsTest.replacingSeveralNamesNeedsARegularFile`
