# An attachment was delivered to a destination that had lost its note

- **Found:** by a tester. The clinic was wiped between a note's text and its photo. The sender then showed the photo as
  `delivered`, and the inbox was empty.
- **Cause:** The fragments of a delivered note were sealed again for the new incarnation, in case the note had survived.
  An attachment that was added after the reset had the same fault. A destination cannot refuse such fragments, because
  fragments may precede their note.
- **Fix:** Fragments are sealed for their note's incarnation, so these end `undeliverable`.
- **Cost:** A destination that kept the text has to [request the photo](fence-with-intact-inbox-loses-photo.md).
- **Test:** `AttachmentOutcomeTest.attachmentOfANoteThatAWipeDestroyedIsUndeliverable` and
  `attachmentThatIsAddedAfterAWipeIsUndeliverable`.
