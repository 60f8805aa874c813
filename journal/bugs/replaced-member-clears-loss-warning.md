# Replacing a member's handset cleared the loss warning

- **Found:** by a tester. `loss_suspected` was true after the revocation of the only member that had a note, and false
  after her replacement.
- **Cause:** The warning knew fence announcements and the member count. A replacement makes no announcement, and
  restores the count. The removal of one of three members was missed in the same way.
- **Fix:** Each removal, revocation and replacement rotates the facility's key. `KeyRotations` stores when the device
  learned the present key, and notes saved before that are suspect.
- **Cost:** A new table, `facility_key_rotation`. A rotation that a device learns late, or knew before its upgrade, also
  warns of `unconfirmed` notes that were saved after it.
- **Test:** `FacilityLossTest.replacementOfAMembersHandsetWarnsAtExpiry`.
