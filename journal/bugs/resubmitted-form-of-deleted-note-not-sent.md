# A resubmitted form of a deleted note was not sent

**Found by** a tester.

**Symptom.** A form's text was delivered, its photo failed, and the worker deleted the note. Sending the form again got
201 and saved nothing.

**Cause.** Deletion erased the attachments' states, so the note looked wholly delivered.

**Fix.** The tombstone records that an attachment had no receipt. A resubmission saves nothing only if its digest equals
that of a wholly delivered note. `Outbox.addAttachments` now fails for a deleted or cancelled note, where it returned
silently.

**Cost.** One optional tag in the outbox row. A later request of a split submission cannot be compared with a deleted
note, and gets 409 if that note was wholly delivered.

**Test.** `OpenRosaTest.resubmissionSendsADeletedFormWhoseAttachmentFailed`
