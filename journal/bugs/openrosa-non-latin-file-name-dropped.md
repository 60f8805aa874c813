# A file with a non-Latin name was dropped by the server

**Found by** a tester.

**Symptom.** ODK Central's multipart parser skipped `Akɔsua.jpg` and answered 201.

**Cause.** The HTTP library added a quoted `filename*` parameter, which RFC 7578 forbids.

**Fix.** The part's header has only `name` and `filename`, in UTF-8.

**Cost.** None.

**Test.** `OpenRosaServerTest.nonLatinFileNameIsSentAsPlainUtf8`
