# A second tab replaced or deleted a draft

A tester saw it in a browser: a referral typed in one tab was gone after another tab sent a note.

**Cause.** Writes and deletions were unconditional.

**Fix.** A page changes a draft only if it wrote or loaded the stored revision. Otherwise the device saves the page's
version under a new key, which that tab remembers, and Write lists every draft. The device decides, because a page
that is unloading cannot retry.

**Cost.** Two tabs can leave two drafts to discard.

**Test.** `DraftScreenTest.sendInAnotherTabKeepsTheDraft`.
