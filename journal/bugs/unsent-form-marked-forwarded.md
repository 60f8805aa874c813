# A form that was retracted during an outage was marked as forwarded

**Found by** a tester.

**Symptom.** A gateway answered 502 to everything, and the app said "In the records system".

**Cause.** A post that gets 502 may have been saved, so a retraction marks its form.

**Failed attempt.** A HEAD request preceded each post. It [held back forms](failing-head-blocks-forms.md), and was
removed. A server that saved the form can give the same answers as one that did not. The mark stays, since an unchecked
record of a retracted referral is worse.

**Test.** `OpenRosaServerTest.formThatIsRetractedDuringAGatewayOutageIsNotMarked` and
`formThatIsRetractedDuringAnOutageOfOnlyPostsIsNotMarked` are expected to fail.
