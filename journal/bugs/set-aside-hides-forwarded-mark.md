# One system's refusal hid that another had the form

**Found by** a tester.

**Symptom.** A webhook refused a form that an OpenRosa server then accepted. After its retraction, the app did not say
to check there.

**Cause.** No set-aside entry was marked `forwarded`.

**Fix.** Only the forwarder's own refusal prevents the mark, or a refused file of an entry that it had left incomplete.

**Cost.** An entry can have both marks.

**Test.** `ForwarderFollowUpTest.entryThatAnotherSystemRefusedIsMarkedAndRepeatedUnchanged`
