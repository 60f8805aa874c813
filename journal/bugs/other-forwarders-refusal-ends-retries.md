# One forwarder's refusal ended another's retries

**Found by** a tester.

**Symptom.** A webhook had refused a form. The OpenRosa forwarder then took its first 502 as final.

**Cause.** Every `set_aside` mark was taken for a person's skip.

**Fix.** A mark is a skip unless its reason has the form that forwarders write. The app's button adds "Skipped after" to
the reason.

**Cost.** None.

**Test.** `ForwarderIsolationTest.refusalByAnotherSystemEndsNoRetries`
