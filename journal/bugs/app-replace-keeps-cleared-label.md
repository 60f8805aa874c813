# Replace kept a cleared label

A tester cleared the language in the Replace dialog. The new version still had it.

**Cause.** Both the app and the device dropped empty query values, so the label was inherited.

**Fix.** The app sends an emptied course or language, and an upload applies it, also from the command line.

**Cost.** A program that sent an empty label to keep the old one must omit it.

**Test.** `PublishingScreenTest.replaceClearsALabel`
