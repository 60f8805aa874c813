# A set-aside submission got no withdrawal

**Found by** a tester.

**Symptom.** A form was withdrawn while its submission got 500, and no `form_withdrawal` followed.

**Cause.** The review between retries omitted the failing entry, and stored the withdrawal as reported.

**Fix.** The notice gets one attempt when the entry is set aside. If that fails, it is retried with the refused notices.

**Cost.** One more post.

**Test.** `ForwarderFollowUpTest.submissionThatIsSetAsideGetsAWithdrawalFromDuringItsRetries`
