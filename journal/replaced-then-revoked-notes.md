# A revocation does not quarantine the notes of a handset that was replaced first (open)

**Found by** a tester. After `enroll --replace` and `revoke`, the old handset sent a note to a clinic that knew of neither. The
note stayed a normal message after the `push`. The catalog does apply such a revocation to the old handset.

**Cause.** `InboxEditor.quarantineUnhandledNotes` matches only the revoked generation, which is the new handset's.

**Fix.** None was attempted yet. The check on arrival, the cutoff of a row and the exemption that members share each look up
one handset, so they must change together. Revoking a stolen handset before replacing it avoids the bug.

**Test.** `LateQuarantineTest.laterNoteOfAReplacedHandsetIsQuarantinedIfItsDeviceIsRevoked` is expected to fail.
