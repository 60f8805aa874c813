# One flipped bit on a card ends the import

**Found by** a review. Every title after a damaged record was missing.

**Cause.** The reader could not find the next record.

**Fix.** It searches for the next one whose first field and checksum are a title's. The answer is still 400, with
the count of titles that were read.

**Cost.** The damaged title's content is scanned byte by byte. The format is unchanged.

**Test.** `LibraryApiTest.damagedRecordBetweenTwoTitlesCostsOnlyItsOwnTitle`
