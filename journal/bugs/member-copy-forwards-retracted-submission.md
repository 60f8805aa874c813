# A member forwarded a copied submission that was already retracted

**Found by** a tester.

**Symptom.** A member copied a colleague's inbox, and her forwarder submitted a form before its retraction, 100 entries
later, was copied.

**Cause.** A copied note did not state its retraction.

**Fix.** The copy carries the retraction's id, which is stored in the same commit. A member who knows the sender as
revoked, or cannot verify it, ignores the id.

**Cost.** One optional tag in a copied note. A copy from a 0.4.0 member is marked only when the retraction follows.

**Test.** `CopiedEntryTest.copyOfARetractedNoteIsMarkedBeforeItsRetractionIsCopied`
