# A lost enrolment and revocation quarantined every worker's notes

**Found by** a review of the known issues. A clinic lost its store and both roster copies, and its programme lost a handset's enrolment
and revocation. Every note was quarantined, and the operator could not repeat the revocation.

**Cause.** [The counter](counter-version-misidentifies-revocation.md) listed a handset that the roster did not withdraw, which counted against all senders.

**Fix.** A listed handset that the roster lacks counts only against its own index. That covers the predecessor of a lost replacement. If the
handset introduces itself, its key identifies it, and its notes are quarantined.

**Cost.** Senders stay `unverified` until the roster reaches the lost version. If the revoked handset brings its enrolment and all earlier entries,
the device has only forgotten a revocation, and quarantines all notes until that is repeated or the version is reached.

**Test.** `LostRevocationTest.lostEnrolmentQuarantinesOnlyItsOwnHandset` and `lostReplacementQuarantinesOnlyItsOwnDevice`.
`lostEnrolmentThatItsHandsetSuppliesQuarantinesNoOtherSender` is expected to fail; no fix was attempted.
