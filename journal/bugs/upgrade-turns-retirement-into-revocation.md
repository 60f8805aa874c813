# A retirement that a device heard of under 0.5.0 became a revocation

- **Found:** by a tester. The retired worker's referrals were quarantined for good.
- **Cause:** 0.5.0 lists a retired handset in the counter's record of revocations, which outranks the roster. The converter also kept its quarantine.
- **Fix:** the record has a new tag. The first load moves the old one there without the handsets that the roster calls retired, which also repairs a
  store of `8622837a`. Letting a retirement always outrank the counter would readmit a retired, stolen handset after a wipe.
- **Cost:** one write of the counter. A note that 0.5.0 had quarantined and `8622837a` converted still needs a person's acceptance.
- **Test:** `InboxConverterTest.retirementThatWasTakenForARevocationQuarantinesNothing`,
  `LostRevocationTest.retirementDoesNotEndAForgottenRevocation`.
