# Edits that were submitted out of order gave two records

- **Found by** a tester, on real nodes.
- **Showed:** Collect submitted edit 2 before edit 1, and the server had 41 kg and 14 kg.
- **Cause:** nothing links an edit of an unknown version, and the forwarder posted it as new.
- **Fix:** `EarlyEdits` refuses such an edit once ([corrections](../corrections.md)). If it is accepted unlinked, the inbox joins the versions when the missing one comes.
- **Cost:** a routine edit whose original this phone never sent needs a second attempt.
- **Test:** `FormFeaturesTest`, `FormEditTest`.
