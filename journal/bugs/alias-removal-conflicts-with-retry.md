# A retry was a conflict after its alias was removed

**Found by** a tester.

**Symptom.** An identical request failed with "has another destination".

**Cause.** The stored facility was compared with the present meaning of the requested id.

**Fix.** The key's row also stores the requested id if it was an alias.

**Cost.** Those bytes in each such row. Keys that 0.4.0 stored lack them, and still give the conflict.

**Test.** `RepeatedRequestTest.retryAfterTheRemovalOfAnAliasGetsTheFirstAnswer`
