# A second copy's revocation of a laptop undid the first one's `--void`

- **Found:** by a tester. The thief's phone was a member again, and read later referrals.
- **Cause:** the entries that all cuts keep were united.
- **Fix:** a cut states whether it is its signer's first. An entry stays if every first cut keeps it, or a later `--keep` does.
- **Cost:** 2 bytes in a cut. An honest change that only one copy knew needs `--keep`.
- **Test:** `LaptopConflictTest.concurrentRevocationsOfALaptopKeepOnlyWhatBothKeep`.
