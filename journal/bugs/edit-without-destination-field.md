# An edit that omitted `vikela_destination` did not retract its original

- **Found by** a tester, on real nodes.
- **Showed:** an answer made the field irrelevant, so Collect omitted it. The hospital kept the original as valid.
- **Cause:** only the edit was searched for the field.
- **Fix:** `EditRouter` compares the values of both versions. If the original is erased, the edit follows it.
- **Cost:** none.
- **Test:** `FormFeaturesTest`.
