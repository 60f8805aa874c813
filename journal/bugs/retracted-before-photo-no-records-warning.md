# No warning for a retracted submission that the server had without its photo

**Found by** a tester.

**Symptom.** A retraction overtook a submission's photo. The OpenRosa server kept the submission, and the app did not
say to check there.

**Cause.** The app chooses that notice by the `forwarded` mark, which waited for the photo. The forwarder then dropped
the retracted entry unmarked.

**Fix.** When it stops for a retraction, the forwarder marks an entry whose text the server has. That includes one whose
photo was refused.

**Cost.** The warning appears with the forwarder's next review.

**Test.** `OpenRosaServerTest.retractedFormThatTheServerHasWithoutItsPhotoIsMarkedAsForwarded`
