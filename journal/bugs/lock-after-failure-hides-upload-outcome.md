# The idle lock discarded an upload's failure

A tester left the app during an upload. It was refused before the idle lock, and no error was shown after the unlock.

**Cause.** `reopenDialog` ran once, when the upload ended. A later lock closed the dialog permanently.

**Fix.** An outcome is shown again after each lock, until it is dismissed or the form is submitted again.

**Cost.** None.

**Test.** `PublishingScreenTest.undismissedRefusalIsShownAgainAfterALock` and `undismissedImportOutcomeIsShownAgainAfterALock`
