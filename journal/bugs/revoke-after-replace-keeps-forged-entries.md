# A revocation after a replacement kept the old handset's later entries

**Found by** a tester, who ran `enroll --replace` and then `revoke`. A title that the old handset published before the
`push` stayed. A test then showed the reverse: a revocation after a pushed replacement let in the entries between the two.

**Cause.** The revocation names the new handset. If that was no publisher, the catalog was not told of it. The roster also
returned the revocation in place of the replacement, and so lost the replacement's cutoff.

**Fix.** Both entries keep their cutoffs, and the catalog uses the earlier one. It checks its entries after every revocation.

**Cost.** None.

**Test.** `ReplacementCutoffTest.revocationAfterAnUnpushedReplacementCountsFromItsSigning` and
`revocationAfterAPushedReplacementKeepsTheEarlierCutoff`.
