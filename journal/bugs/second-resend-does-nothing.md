# "Send to someone else" did nothing

A tester saw it in a browser: after another tab had sent an expired note again, sending it to a second recipient
showed no error and sent nothing.

**Cause.** The device answered 201 with a header that this screen ignored.

**Fix.** The device now answers 409, and the app says that the note has already gone to another recipient.

**Cost.** None.

**Test.** `OutboxScreenTest.sendToSomeoneElseReportsThatAnotherTabHasSentTheNoteAgain`.
