# An upgraded cursor submitted a form that --after had excluded

**Found by** a tester.

**Symptom.** A server got an excluded submission, with only the file that a later request had added.

**Cause.** The review window of a 0.4.0 cursor started at index 0, and the review took another forwarder's mark for its
own. A review of the whole inbox did the same with any cursor.

**Fix.** That window starts at the position of the cursor, and added files are sent only for entries in the window.

**Cost.** As in 0.4.0, an unannounced file of an entry that 0.4.0 has forwarded is not sent. Announced files are.

**Test.** `InboxReviewTest`
