# A revocation had no effects if its replacement's entry came first

**Found by** two testers. When the new handset brought the roster, the stolen one's notes were not quarantined, its
titles stayed, and the counter omitted the revocation.

**Cause.** A handshake or a note file stores the replacement's entry, and listeners ran only for a device's latest entry.

**Fix.** The inbox and the catalog have listeners that run for every revocation.

**Cost.** None.

**Test.** `RevocationTest.revocationThatFollowsItsReplacementsEntryQuarantinesAndEntersTheCounter` and
`RevocationDateTest.revocationThatFollowsItsReplacementsEntryDiscardsLaterEntries`
