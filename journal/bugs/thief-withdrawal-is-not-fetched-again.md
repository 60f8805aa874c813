# A title that a thief had withdrawn was not fetched again

- **Found:** by a tester. After the cut, a gateway's request stayed complete with no content.
- **Cause:** nothing marked the title as needed.
- **Fix:** the request records that a retraction deleted its file, and the title is needed once a cut suspends that. Fetching every title with a complete request would have brought back those evicted long ago.
- **Cost:** 2 bytes in such a request's row.
- **Test:** `RevokedPublisherTest.deliveredTitleIsNeededAgainOnceItsWithdrawalIsSuspended`.
