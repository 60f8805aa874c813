# A revocation does not quarantine the notes of a handset that was replaced first (open)

**Found by** a tester. After `enroll --replace` and `revoke`, the old handset sent a note to a clinic that knew of neither. The
note stayed a normal message after the `push`. The catalog does apply such a revocation to the old handset.

**Cause.** `InboxEditor.quarantineUnhandledNotes` matches only the revoked generation, which is the new handset's.

**Fix.** Tried and undone. The sender's status, both quarantines, the members' exemption, added attachments and the counter's list
used the revocation of the handset's first revoked successor. Nothing tells which handset was stolen, so a tester found that it harmed
a handset that was replaced long before its worker's revocation, which is more common:

- A member who copied the inbox between `revoke` and `push` quarantined a genuine retraction, by the date of her own copy.
- A member quarantined every note that she copied from one on 0.4.0, which exports no exemption.
- A photo that was still on its way was refused, and lost.

Revoking a stolen handset before replacing it avoids the bug.

**Test.** `LateQuarantineTest.laterNoteOfAReplacedHandsetIsQuarantinedIfItsDeviceIsRevoked`, two more there and
`LostRevocationTest.lostRevocationAppliesToTheReplacedHandset` are expected to fail. A fix must also pass
`CorrectedDateTest.lateCopyUndoesNoRetractionOfAReplacedHandset` and
`AttachmentOutcomeTest.announcedAttachmentOfAReplacedHandsetArrivesAfterItsSuccessorsRevocation`.
No test has a member on 0.4.0, so check that case with real processes.
