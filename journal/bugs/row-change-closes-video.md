# A playing video closed when its row changed

A tester saw it in a browser: Mark as seen, or an arriving assignment, closed the video.

**Cause.** A changed row is rendered anew, without the media element.

**Fix.** The element moves to the new row in the same task, so it goes on playing.

**Cost.** None.

**Test.** `LibraryScreenTest.openMediaStayWhenTheirRowChangesAndRemoveNamesTheCourse`.
