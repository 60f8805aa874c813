# One entry that always got 500 stopped all forwarding

**Found by** a review of the documented limits.

**Symptom.** A receiver failed on one note, and a later urgent referral was never posted.

**Cause.** Every 5xx was taken for an outage.

**Fix.** After five such failures `EntrySender` tries later entries. It sets the first aside only if one of them is
accepted and the first then fails three more times. A plain retry limit would set the whole inbox aside in an outage.
Repeating an earlier post as the probe proves nothing, as a receiver may answer a known key from a cache.

**Cost.** If an outage with 500, 502 or 504 ends exactly at a probe, that entry overtakes earlier ones. A failing entry
with no later one is still retried without limit.

**Test.** `ForwarderFailureTest.entryThatAloneFailsIsSetAside`, with `outageWithStatus500SetsNothingAside` and
`outageWithStatus503KeepsTheOrder`
