# An old mark brought back a retired forwarder

**Found by.** A tester.

**Symptom.** After `--forget-forwarders` on every member, one opened an old, forwarded note. Retention then spared every
later note.

**Cause.** Any offered entry with a `forwarded` mark was taken for a live forwarder.

**Fix.** Only a mark that is news to this member counts, and none that a registered forwarder set, as that states its
own scope. A new member still infers a forwarder from the old marks of 0.4.0 or of one that never registered.

**Cost.** Nothing.

**Test.** `FacilityRetentionTest.oldMarkDoesNotRestoreARemovedForwarder`.
