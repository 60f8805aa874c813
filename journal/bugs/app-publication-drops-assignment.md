# Publishing under an existing name dropped the assignment

A tester saw it in a browser: the new version of an assigned title was not fetched, and nothing said that a title was
being replaced.

**Cause.** The dialog sent its untouched audience as an empty assignment.

**Fix.** It sends an audience only if the user changed it, and says when the name replaces a title.

**Cost.** None.

**Test.** `PublishingScreenTest.publicationUnderAnExistingNameKeepsTheAssignment`.
