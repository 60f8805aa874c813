# An edit went to a destination that lacked its form

- **Found by** a tester, on real nodes.
- **Showed:** a form was redirected to the hospital, or the phone's clinic was changed. The edit went to the present setting, and the recipient kept 41 kg as valid.
- **Cause:** `Submission` ignored the original's destination, and `SentCorrections` accepted any.
- **Fix:** `EditRouter` follows the form's current version at each destination, unless the edit changes `vikela_destination`. The API answers 409 `other_destination`.
- **Cost:** a program must retract a note before it corrects it elsewhere. A redirecting edit retracts each version that may be valid, not only the last.
- **Test:** `ReferralVersionsModelTest`, `SentCorrectionsTest`.
