# Revoking an id opened another laptop's replacement code

- **Found:** by a tester. The code that the merge had put out of force enrolled a phone.
- **Cause:** the revocation edited only the record in force, which lowered its precedence.
- **Fix:** changes that follow the roster apply to every record. `revoke` and `retire` also name the open codes that they end.
- **Cost:** none.
- **Test:** `InvitationMergeTest.revocationEndsTheCodesOfBothLaptops` and `LaptopCommandTest.retirementReportsTheCodeThatItEnds`.
