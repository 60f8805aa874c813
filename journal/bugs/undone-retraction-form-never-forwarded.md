# A form never reached the OpenRosa server after a thief's retraction had ceased to apply

**Found by** a tester. The forwarder skipped a retracted form. A `program push` then quarantined the retraction, and the
form was valid, but neither posted nor set aside.

**Cause.** The cursor recorded the skipped entry as handled, and undoing a retraction appends nothing.

**Fix.** The cursor tracks each entry that only a retraction keeps from the server, and also a posted one whose files were
pending. A review sends it, with its files, once it has no retraction and its sender's handset is withdrawn.

**Cost.** One optional field in the cursor file, and one read of the device in each review for each such entry, until it
is deleted. Forms that an earlier release skipped are not tracked.

**Test.** `UndoneRetractionTest`
