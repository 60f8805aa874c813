# `publish DIR` removed the expiry of a form of 0.3.0

A tester's form stayed live after its `--ttl`, while its media file expired.

**Cause.** The directory run uploaded the form again [to list its content key](directory-skips-form-without-content-key.md),
and an upload's default lifetime is unlimited.

**Fix.** It sets the form's `course` to its present value instead. A `PATCH` of a named form's labels lists a missing
content key, as a withdrawal does, and keeps the expiry.

**Cost.** The outcome is `updated`, not `published`.

**Test.** `LibraryCommandsTest.directoryPublishListsTheContentKeyOfAFormOnce` asserts that nothing is uploaded.
