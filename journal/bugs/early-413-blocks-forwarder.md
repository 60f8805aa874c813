# An early 413 stopped all forwarding

**Found by** a tester.

**Symptom.** A server refused a large body unread and closed the connection. The forwarder logged "Broken pipe" and
retried without limit, in 4 of 11 runs.

**Cause.** The HTTP client reads no response after a failed write.

**Fix.** The sockets of `EarlyResponseConnections` ignore a failed write, so the response is read. A connection is not
reused after an error status. If the reset has discarded the response, a form is tried without its files, and the
[probe](one-entry-blocks-forwarder.md) ends the retries.

**Cost.** A new connection after each error status.

**Test.** `ForwarderFailureTest.statusIsReadAfterTheServerHasClosedWithoutReadingTheBody`, whose body exceeds the socket
buffers, so that the write always fails
