# A retracted form was posted after a restore and a revocation

**Found by** a tester, as a regression of [another fix](undone-retraction-form-never-forwarded.md). A restore erased a form's
retraction. Once its sender's handset was withdrawn, the forwarder posted the form.

**Cause.** The forwarder took the sender's status as proof that the retraction was quarantined.

**Fix.** The cursor records the retraction's id. The form is sent only if the device still has that note, which then is
quarantined, or was deleted in quarantine.

**Cost.** One more read of the device in each review for such a form, until it is deleted.

**Test.** `UndoneRetractionTest.formIsNotPostedAfterARestoreErasesItsRetraction`
