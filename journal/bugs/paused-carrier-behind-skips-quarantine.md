# A paused carrier whose date was behind exempted a thief's note and retraction

**Found by** a tester. The carrier of a revocation had a date one hour behind, and was paused. Entries that the clinic got in the pause stayed valid.

**Cause.** [The test for a pause](laptop-clock-step-skips-quarantine.md) compared the carrier's date with the cutoff's, which is raised to the laptop's
signing date. The offset hid the pause, so the carrier sent its cutoff as measured.

**Fix.** The cutoff records by how much its date was raised, and the test uses the carrier's own date.

**Cost.** One optional field (tag 10) in the cutoff's row and backup. A carrier whose date is corrected forward now sends its cutoff as unmeasured.

**Test.** `CorrectedDateTest.pausedCarrierOfTheRevocationExemptsNoLaterEntry`.
