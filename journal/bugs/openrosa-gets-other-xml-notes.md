# An OpenRosa server got XML notes that are no submissions

**Found by** a tester.

**Symptom.** A patient record of type `application/xml` was posted to the server, and then set aside.

**Cause.** Only the content type was tested.

**Fix.** A submission must also have `meta/instanceID`.

**Cost.** The forwarder parses each XML note.

**Test.** `OpenRosaServerTest.xmlNoteThatIsNoSubmissionIsSkipped`
