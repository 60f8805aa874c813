# One key confirmed the resend of another note

**Found by** a tester.

**Symptom.** Two failed notes had the same text and different photos. Resending both under one key saved only the first,
with exit status 0.

**Cause.** A repeat was not compared in `resend_of`.

**Fix.** The named note must have been resent as the key's note, or the request gets 409.

**Cost.** None.

**Test.** `RepeatedRequestTest.keyOfOneResendDoesNotConfirmAnother`
