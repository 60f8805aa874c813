# A request that the server stopped reading blocked the forwarder

**Found by** a tester.

**Symptom.** There was no retry and no log line in 220 s.

**Cause.** A socket's timeout applies only to reads.

**Fix.** Each write of 16 KiB has that timeout too, and closes the socket when it expires.

**Cost.** One timer for each write.

**Test.** `RecordsClientTest.writeThatTheServerNeverReadsEndsAtTheSocketTimeout`
