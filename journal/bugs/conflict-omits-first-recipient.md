# A changed draft did not say who had its first version

A tester saw it in a browser: after a lost answer and a change of recipient, the message stood under the new
recipient's name, and a reload removed it.

**Cause.** The message had no name, and was kept only in the page.

**Fix.** It names the saved note's recipient, and is stored with the draft.

**Cost.** None.

**Test.** `DraftScreenTest.conflictNamesTheFirstRecipientAlsoAfterAReload`.
