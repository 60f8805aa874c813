# A static page counts as a webhook's acceptance

- **Found:** by a tester of the fix for login pages.
- **Shows:** a page such as "No data bundle" answers with 200 before the receiver has ever answered without a page. The referral is marked `forwarded`, and never posted again.
- **Cause:** such a page has no form or link, and nothing is known yet about the receiver's own answers.
- **Open.** A webhook may answer any request with 200 and `<html>OK</html>`. A portal gives the same status, headers and markup to every request, so only the meaning of the words differs. A rule that refuses one refuses the other.
- **Tried:** comparing the page with the answer to a GET, and then repeating the post. That [broke working webhooks](webhook-with-html-answer-gets-repeats.md), and was undone.
- **Rejected without a trial:**
  - A GET before the first post has the same ambiguity, misses a portal that starts later, and makes a script that ignores the method store an empty record.
  - Exempting a ledger that has accepted such pages still stops each new cursor file.
  - Repeating those posts once the receiver answers without a page leaves the wrong mark until then, and repeats the whole history of a receiver whose answer changes.
- **Avoided by** a receiver that answers without a page, from its first answer on. A portal cannot answer an `https` URL, although a proxy at the receiver can.
- **Test:** `ForwarderIsolationTest.staticPageIsNoAcceptanceOfTheFirstPost`, expected to fail.
