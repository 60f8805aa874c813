# A replacement's restart validated the stolen handset's titles

A tester restarted a publisher's new handset before its first contact. A title that the thief had published meanwhile
stayed.

**Cause.** The cutoff was saved at its first use, from the uptime then.

**Fix.** The first load commits it, unless the disk refuses: the burn test showed that the load must then succeed.

**Cost.** One commit. Peers get only the time that the handset's age clock has counted, so they keep what the thief
published if a reboot hides that time. Sending the estimate was rejected: a date that is corrected during the outage
could then delete genuine titles everywhere.

**Test.** `RevocationDateTest.restartOfAReplacementHandsetKeepsItsCutoff`.
`rebootOfAReplacementHandsetKeepsItsCutoffForPeers` is expected to fail.
