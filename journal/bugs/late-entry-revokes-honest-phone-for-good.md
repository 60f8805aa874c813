# A push revokes an honest phone whose enrolment arrives late (open)

- **Found:** by a tester. One copy of headquarters edited a team's new phone, and another revoked the team's laptop without knowing of that phone.
  Its next push revoked the phone silently, and `laptop revoke --keep` reported success.
- **Cause:** `VoidRepair` signs a final revocation of each void handset that a valid entry repeats. A cut lists only the entries that it keeps, so no
  laptop can tell a late entry from one that `--void` named.
- **Changed:** the push names each phone that it revokes, and `--keep` says that the phone stays stopped. Both give the remedy, `invite --replace`.
- **Open:** `--keep` cannot restore the phone. Leaving it enrolled until a person decides would let a thief's late handset read referrals. A fix needs a
  reversible suspension of a handset, which is a change of the roster's format.
- **Tests:** `LateEnrolmentTest`, and `LaptopConflictTest.lateEnrolmentThatACopyHasEditedCanBeKept`, which is expected to fail.
