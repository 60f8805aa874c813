# A damaged blank form ended the forwarder

**Found by** a tester.

**Symptom.** One flipped bit in a form's file made the webhook forwarder exit after the next submission.

**Cause.** The check for a withdrawal reads the answers, and their 409 was taken for a permanent failure.

**Fix.** A failed check is skipped, and makes a later review check the inbox again if any form is withdrawn.

**Cost.** None.

**Test.** `ForwarderFailureTest.unreadableFormDoesNotEndTheForwarder`
