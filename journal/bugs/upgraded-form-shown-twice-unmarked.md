# A form that 0.3.0 delivered with a photo was shown twice after the upgrade

A tester repeated the identical submission after the upgrade. The clinic got a second referral, with no `repeat_of`.

**Cause.** 0.3.0 sent each file as its own note, so the form's digest covers only the XML. A request with a file never matched it.

**Fix.** A request is also a repeat if its XML matches that digest, and each file matches a note of 0.3.0 that is saved or delivered.

**Cost.** None. A request with a new, changed or failed file still sends the form again, and that entry has no `repeat_of`.

**Test.** `UpgradedSubmissionTest`.
