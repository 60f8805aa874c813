# A blank attachment name crashed the forwarder

**Found by** a tester.

**Symptom.** Each start of an OpenRosa forwarder ended with `Name is blank`.

**Cause.** The multipart builder refuses that name, and only `IOException` was caught.

**Fix.** The builder gets a constant name, and the header the real one. Any other exception from one request sets its
entry aside.

**Cost.** None.

**Test.** `ForwarderIsolationTest.attachmentWithABlankNameIsPosted`
