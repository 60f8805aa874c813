# A push revoked an honest phone whose enrolment arrived late, for good

- **Found:** by a tester. One copy of headquarters edited a team's new phone, and another revoked the team's laptop without knowing of that phone.
  Its next push revoked the phone, and `laptop revoke --keep` could not restore it. A membership of a facility was lost likewise.
- **Cause:** `VoidRepair` signed a final revocation of each void handset that a valid entry repeats. No laptop can tell an honest late entry from a thief's.
- **Fix:** that revocation names the void entry, and lapses once a later cut keeps it (`HandsetEnds`), whichever copy signed it and in any order.
  The commit counter then drops the handset. A removal from a facility is marked, and the next repair undoes it. `revoke` and `retire` still sign a final end.
- **Rejected:** signing nothing, and deriving the void on each device: those of 0.5.0 and 0.6.0 would serve the thief. Stating a retirement for them:
  they would trust his notes. The same keys in a new generation: the phone's earlier notes would stay quarantined.
- **Cost:** 10 bytes in that entry. Earlier releases skip the field, so they refuse a kept phone until they are upgraded. A revocation that 0.6.0 signed stays final.
  If a kept phone is revoked later, and both a device and the programme lose that, the device's counter forgets it too.
- **Tests:** `VoidEnrolmentTest` and `LateEnrolmentTest`.
