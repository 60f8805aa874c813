# A retraction was invisible while a long note was open

A tester saw it in a browser: scrolled to a referral's doses, or with its photo enlarged, nothing on the screen showed
its retraction.

**Cause.** The warning was only at the top of the card, and the banner of unread urgent notes was hidden whenever an
inbox note was open.

**Fix.** A banner outside the scrolling area shows the retraction, the photo viewer closes, and the urgent banner is
hidden only on the list.

**Cost.** None.

**Test.** `OpenNoteTest.retractionClosesTheViewerAndShowsAtAnyScrollPosition`.
