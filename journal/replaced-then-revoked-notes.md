# A revocation did not quarantine the notes of a handset that was replaced first

**Found by** a tester. After `enroll --replace` and `revoke`, the old handset sent a note to a clinic that knew of neither. The
note stayed a normal message after the `push`.

**Cause.** A revocation names the device's latest handset, and each check looked up only the handset that wrote the note.

**Fix.** `Roster.findRevokedHandset` returns the handset itself or its first revoked successor. The sender's status, both
quarantines, the members' exemption and added attachments use that revocation and its cutoff. The counter's list applies likewise.

**Cost.** Nothing tells which handset was stolen. If it is the new one, the old one's notes that are still on their way need
acceptance too, files that it added to a note are refused, and its `sender_status` changes from `replaced` to `revoked`.

**Test.** `LateQuarantineTest.laterNoteOfAReplacedHandsetIsQuarantinedIfItsDeviceIsRevoked` and the four after it;
`LostRevocationTest.lostRevocationAppliesToTheReplacedHandset`.
