# The retraction of a correction was not passed onward

**Found by** a tester, on separate processes. The hospital was told to use a new version that never came.

**Cause.** A retracted correction was not sent, so its retraction had no onward note to act on.

**Fix.** A note that no other replaces gets the retraction of the latest version.

**Test.** `OnwardModelTest`. The burn test and the outside check now accept that cause of a retraction.
