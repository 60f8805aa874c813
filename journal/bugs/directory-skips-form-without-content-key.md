# `publish DIR` skipped a form of release 0.3.0

A tester followed the upgrade's step to publish each form again, with a directory. The command printed "1 unchanged",
and after a withdrawal the form's submission was not marked.

**Cause.** `DirectoryPublisher` skipped every saved file, and only an upload lists a form's content key.

**Fix.** It [sets a label of](directory-publish-removes-form-expiry.md) a saved XForm if no entry of that name and content has a key. Other XML files are still skipped.

**Cost.** Each run parses the directory's XML files that have no key.

**Test.** `LibraryCommandsTest.directoryPublishListsTheContentKeyOfAFormOnce`.
