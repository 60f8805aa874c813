# Holders counted custodians that had lost their copies

- **Found:** by a tester. A holder evicted the last copy of a title that had expired and been published again. Another did so after it had met both custodians since their wipes.
- **Cause:** only a retraction or a revocation ended evidence of custody.
- **Fix:** any change of a title that has had a lifetime or a suspended retraction clears its evidence. A peer's new incarnation clears all of that peer's, and its summary clears the titles that it lacks. Relayed evidence from before either is ignored.
- **Cost:** no bytes on air or flash. Holders take custody somewhat more often, and keep two map entries for each such peer.
- **Test:** `LastCopyModelTest`, `CustodyTest`.
