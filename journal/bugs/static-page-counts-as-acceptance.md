# A static page counted as a webhook's acceptance

- **Found:** by a tester of the fix for login pages.
- **Showed:** a page such as "No data bundle" answered a forwarder's first post with 200. The referral was marked `forwarded`, and never posted again.
- **Cause:** such a page has no form or link, and nothing was known yet about the receiver's own answers.
- **Fix:** a new page is compared, without its numbers, with the answer to a GET of the same URL. An equal one does not depend on the post. After another, the post is repeated, as the portal may have ended between the two. Refusing every page with 200 would have stopped each webhook that answers "Saved".
- **Cost:** two more requests for each new page in a run. A webhook that gives a GET the same page must answer posts with 201 or 202.
- **Test:** `ForwarderIsolationTest.staticPageIsNoAcceptanceOfTheFirstPost`. The tests of a receiver's own page now refuse a GET, and count retries instead of requests.
