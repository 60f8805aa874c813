# A form that was retracted during an outage was marked as forwarded

**Found by** a tester.

**Symptom.** A gateway answered 502 to everything, and the app said "In the records system".

**Cause.** A post that gets 502 may have been saved, so a retraction marks its form.

**Partial fix.** A HEAD request precedes a form's post, which is not made after a 502, a 504 or a network error. If only
the post fails, a server that saved the form gives the same answers as one that did not. The mark then stays, since an
unchecked record of a retracted referral is worse.

**Cost.** One more request for each form.

**Test.** `OpenRosaServerTest.formThatIsRetractedDuringAGatewayOutageIsNotMarked`;
`formThatIsRetractedDuringAnOutageOfOnlyPostsIsNotMarked` is expected to fail.
