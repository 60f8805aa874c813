# An open page did not learn of a PIN that another tab set

A tester's page locked during continuous input. With the node stopped, it kept a note on the screen past the idle timeout.

**Cause.** The page read the PIN's state only when it loaded, so it neither reported activity nor locked by itself.

**Fix.** Each status poll reads that state. Its response no longer overwrites a token that was entered meanwhile.

**Cost.** One more request every 2 s from a visible page.

**Test.** `UnattendedPageTest.pageReportsActivityAfterAnotherClientSetsAPin`.
