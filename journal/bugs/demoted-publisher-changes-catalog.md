# A demoted publisher changes the catalog until it hears

**Found by** a review. Devices that knew of `--no-publisher` applied what the handset signed afterwards.

**Cause.** Peers accept entries from any enrolled handset that ever had the right.

**Not fixed.** A demoted handset stays enrolled, and until it hears, its app reports titles as saved and withdrawals as
done. The promises cover those. A malicious user's handset sends the same bytes at the same times, so no rule can refuse
only hers, with or without clocks. [Refusing both](revoked-publisher-changes-catalog.md) failed `RosterEditBurnTest`.
Refusing only withdrawals would keep a wrong dosage chart in use after its publisher was told that it is withdrawn.

**Test.** `RevokedPublisherTest.laterEntriesOfADemotedPublisherAreRefused` is expected to fail.
