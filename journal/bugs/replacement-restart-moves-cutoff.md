# A replacement's restart validated the stolen handset's titles

A tester restarted a publisher's new handset before its first contact. A title that the thief had published meanwhile
stayed.

**Cause.** The cutoff was saved at its first use, from the uptime then.

**Fix.** The first load commits it, unless the disk refuses: the burn test showed that the load must then succeed.

**Cost.** One commit. Peers get only the time that the handset's age clock has counted, so they keep what the thief
published if a reboot hides that time. Sending the estimate was rejected: a date that is corrected during the outage
could then delete genuine titles everywhere.

**Still open.** In one history the handset is off for an hour, and a thief publishes in its first minute. In another the
laptop and the handset are an hour behind, the owner published 59 minutes before the replacement, and a quick reboot
corrects the handset's date. Both it and the carrier have equal entries, dates and ages, and only the first title may go.
The laptop's uptime tells them apart, so a `push` is needed.

**Test.** `RevocationDateTest.restartOfAReplacementHandsetKeepsItsCutoff`.
`rebootOfAReplacementHandsetKeepsItsCutoffForPeers` is expected to fail.
