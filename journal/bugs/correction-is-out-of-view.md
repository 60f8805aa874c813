# A correction that arrived during a reply showed no warning in view

- **Found:** by a tester in a browser. The nurse sent a dose for the old weight.
- **Cause:** the banner and the reply form tested only `retracted_by`. Neither is visible behind the dialog in which an outcome's instructions are typed.
- **Fix:** both use `findInvalidation`, which covers corrections, missing corrections, disputes, quarantine and the warnings of an onward referral. An open dialog gets the warning too, and keeps what was typed.
- **Cost:** none.
- **Test:** `InvalidatedContentTest`.
