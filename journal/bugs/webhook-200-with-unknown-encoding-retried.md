# A 200 with an unknown Content-Encoding was retried

**Found by** a tester.

**Symptom.** A webhook that answered with `Content-Encoding: UTF-8` got the first entry without end.

**Cause.** The HTTP library failed on the encoding before the status was read.

**Fix.** The client neither requests nor decodes compressed responses.

**Cost.** None.

**Test.** `ForwarderFailureTest.successWithAnUnknownContentEncodingIsNotRetried`
