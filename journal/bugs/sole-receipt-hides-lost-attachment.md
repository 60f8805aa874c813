# A sole receipt hid the loss of a photo

- **Found:** by a tester. A revoked member had confirmed a photo. The last member got only the text, and the note became
  `single_member` with no warning. Deleting it then discarded the photo.
- **Cause:** A [sole receipt](sole-member-gives-false-loss-warning.md) ended the note, but covered only its text.
- **Fix:** The member signs it once she has every attachment too, or has deleted the note.
- **Cost:** Such a note warns at its expiry if an attachment never arrives.
- **Test:** `SoleMemberTest.soleReceiptWaitsForThePhotoThatALostMemberConfirmed`.
