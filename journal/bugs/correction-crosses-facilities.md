# A correction marked the note of another facility

- **Found by** a tester, on real nodes.
- **Showed:** a nurse of two facilities showed the clinic's note as replaced by a note that only the hospital got.
- **Cause:** the inbox matched corrections by sender alone.
- **Fix:** a facility's note has only versions with its address.
- **Cost:** none.
- **Test:** `ReferralVersionsModelTest`.
