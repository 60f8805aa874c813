# A retraction missed the copy from before an alias

- **Found:** by a tester. A note to `clinic` was resent after that id became an alias. Retracting the resend left the first note valid.
- **Cause:** a retraction covered the resends to the same destination, and the alias had changed that from a device to a facility.
- **Fix:** two notes match if they share an address: the destination, or an alias that it had when the note was saved.
  A later alias does not count, or retracting a misdirected note would retract its correction.
- **Cost:** while a device's id is an alias, a resend that names the facility itself is covered too.
- **Test:** `FacilityRecallTest.retractionCoversAResendAcrossAnAliasChange`.
