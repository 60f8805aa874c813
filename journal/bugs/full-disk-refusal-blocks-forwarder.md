# On a full disk, one refusal stopped all forwarding

**Found by** a review of the documented limits.

**Symptom.** An urgent note behind a refused one was never posted.

**Cause.** The 507 for the `set_aside` mark was retried without limit, as the mark was the only record of the refusal.

**Fix.** The cursor records a mark that the device has not stored, and a review repeats it. Retention spares the entry
meanwhile.

**Cost.** The late mark has only the status: the server's text may quote the note, and the cursor file is not encrypted.

**Test.** `ForwarderFailureTest.fullDeviceBlocksNothingAndGetsItsMarksLater`
