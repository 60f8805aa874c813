# The fleet page counted a form of 0.3.0 without its media

**Found by** a review of [an earlier fix](fleet-counts-form-with-ended-media.md). A phone with no space for the media file was
offered no form, but the fleet page said "yes".

**Cause.** A listing of 0.3.0 requires no names.

**Fix.** An `.xml` listing with no content key is received only if each live name in its media directory has a whole version.
These are the files that the phone requests when Collect lists its forms.

**Cost.** A phone counts as lacking such a form if it lacks a file of that directory that the form does not use.

**Still open.** If a media file has ended, only the form's XML tells whether it was needed, and the core has no XML parser. Counting
every ended file would report a usable form as missing on all phones. Publishing the form again lists its media.

**Test.** `AssignmentTest.formWithoutAContentKeyIsNotReceivedWithoutItsMediaDirectory`. The test after it is expected to fail.

**Later.** An ended media file counts if the form's text has a slash and its name, which needs no parser. The text is
now parsed, so that an escaped name counts too.
