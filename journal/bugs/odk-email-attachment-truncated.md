# An e-mail file of an ODK form arrived truncated

**Found by** a tester.

**Symptom.** A file of type `message/rfc822` arrived as `complete` with only its inner body.

**Cause.** The multipart parser descended into parts of container types.

**Fix.** It parses only the outer level.

**Cost.** None.

**Test.** `SubmittedFilesTest.fileWithAMimeContainerTypeArrivesUnchanged`
