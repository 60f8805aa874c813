# A browser test's click was taken for a double tap

`LibraryScreenTest` failed once: its video never opened.

**Cause.** From reading: the app drops a click within 500 ms of the last one at the same point. The test's browser waits
that long after a click, but did not after a double tap.

**Fix.** It waits after both.

**Cost.** None.

**Test.** `LibraryScreenTest.videoIsFoundFetchedAndPlayedUntilTheLibraryIsLeft`; the failure was not reproduced.
A review ran it 15 times without the fix on a busy machine. The click came 7 px from the first tap and 740 to 1,844 ms after it,
so a faster machine can fall within the 500 ms.
