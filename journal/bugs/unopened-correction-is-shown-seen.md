# An unopened correction was shown as seen

**Found by** a tester, on separate processes. It also stopped ringing at the clinic.

**Cause.** An automatic onward copy stated `seen` and `sent_onward`, as a nurse's request does.

**Fix.** It states nothing until the correction is read or deleted, and then only `sent_onward`.

**Test.** `OnwardUpdateTest.correctionThatFollowsByItselfIsUnseenUntilSomebodyOpensIt`. The burn test reads the clinic's notes before it looks for their statements.
