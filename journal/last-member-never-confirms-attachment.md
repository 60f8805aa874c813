# A note stays `pending` although the only remaining member has its photo

**It is not fixed, and no fix was tried.** Release 0.4.0 does the same.

- **Found:** by a tester. A note had the second receipt for its text, and its photo was on one of two members, when either
  was removed. It stayed `pending`, kept its fragments and could not be deleted. By the code, it is `loss_suspected` at expiry.
- **Cause:** the photo waits for a second receipt, which one member cannot give. Only the note's sole receipt covers it,
  and `FacilityOutbox.reportReplicated` ignores that once the text is confirmed.
- **A fix needs both ends.** The sender no longer offers the text, so the member must also answer the offer of a fragment
  that she has with a sole receipt. The sender must apply it without downgrading a note that is `confirmed` in full.
- **Test:** `FacilityRosterChangeTest.lastMemberSettlesNoteWhoseAttachmentSheHas`, which is expected to fail.
