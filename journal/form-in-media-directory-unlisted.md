# A form under a `-media` directory is not listed

A tester found it in the code, and a test confirmed it.

**Cause.** From reading: every file under such a directory is taken for a form's media.

**Fix.** None was tried.

**Cost.** None.

**Test.** `FormVersionsTest.formInADirectoryWithTheMediaSuffixIsListed`, which is expected to fail.
