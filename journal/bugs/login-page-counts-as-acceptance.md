# A login page counted as a webhook's acceptance

**Found by** a tester.

**Symptom.** A portal answered 200 with HTML. The referral was marked `forwarded`, and never posted again.

**Cause.** Any 2xx was an acceptance.

**Fix.** A status other than 201 or 202 with an HTML page is retried if the page has a form, link, frame, script or
refresh, or if the ledger shows an earlier acceptance without a page. The media type decides nothing, as many frameworks
label any text as HTML.

**Cost.** A webhook that answers with such pages must use 201 or 202. A [static page](static-page-counts-as-acceptance.md)
is still accepted until the first other answer.

**Test.** `ForwarderIsolationTest.pageOfAPortalIsNoAcceptance`

**Regression.** A tester found that the first fix retried a webhook's own answers for good: XML with a `form` element, and one page with
201 and then 200. An XML document now counts as a page only with an `html` element, and a page with 201 is no answer without one.
`ForwarderIsolationTest` has both.
