# A lock hid the outcome of an import or a publication

A tester found it by reading: a long upload outlasts the PIN's idle timeout, and its failure was never shown.

**Cause.** The lock closes every dialog, and the outcome was written into the closed one.

**Fix.** The dialog opens again with the outcome, once the app is unlocked.

**Cost.** None.

**Test.** `PublishingScreenTest.importShowsItsOutcomeAfterALock` and `publicationShowsItsRefusalAfterALock`
