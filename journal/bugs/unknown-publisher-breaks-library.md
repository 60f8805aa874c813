# An unknown publisher makes the library answer 500

**Found by** a tester. One entry broke the whole listing, also after a restart.

**Cause.** The end of another publisher's listing can arrive before that publisher's roster entry, which the listing
required.

**Fix.** Until then the ended listing is shown under the publisher who ended it.

**Cost.** None.

**Test.** `TitleImportTest.endOfAnUnknownPublishersListingIsListedUnderItsSigner`
