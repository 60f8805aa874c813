# The fleet page counted a form without its media

A tester's phone had no space for a form's media file, so Collect was offered no form. `fleet --assignment` said "yes".

**Cause.** `AssignedTitles` reported a title as received once its own content was whole.

**Fix.** The live titles that it requires must be whole too.

**Cost.** After a media file is corrected, a phone counts as lacking the form until it has the correction.

**Test.** `AssignmentTest.titleIsNotReceivedWithoutTheFilesThatItRequires`.
