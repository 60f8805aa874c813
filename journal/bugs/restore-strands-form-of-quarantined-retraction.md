# A valid form was neither posted nor set aside after a restore erased a thief's retraction

**Found by** a tester, as a regression of [another fix](restored-retracted-form-posted.md). The clinic was restored between
the quarantine of the retraction and the forwarder's next review.

**Cause.** The forwarder cannot tell that from an erased genuine retraction, and skipped the form in every review.

**Fix.** If the sender's handset is withdrawn, the form is set aside with that reason. It is posted only if a person retries it.

**Cost.** A form with a genuine retraction is set aside too, after such a restore and withdrawal.

**Test.** `UndoneRetractionTest.formOfARevokedSenderIsSetAsideAfterARestoreErasesItsRetraction`
