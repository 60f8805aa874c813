# Manage overwrote an assignment that had just arrived

A tester saw it in a browser: saving only a language reset an assignment that arrived while the dialog was open.

**Cause.** The dialog sent every field.

**Fix.** It sends those that the user changed.

**Cost.** None.

**Test.** `PublishingScreenTest.manageKeepsAnAssignmentThatArrivesWhileItIsOpen`.
