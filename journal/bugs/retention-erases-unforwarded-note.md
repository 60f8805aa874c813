# Retention erased a note that a colleague's webhook had not had

**Found by.** A tester.

**Symptom.** A laptop's webhook forwarder had met only ODK submissions. While the laptop was away, a colleague's
retention erased a plain referral, and the laptop got only the tombstone.

**Cause.** Members guessed a forwarder's scope from its marks. They knew nothing of one that had marked no entry.

**Fix.** A registration has a scope: every entry, unless it states `only_submissions`, as the OpenRosa forwarder does.
Members copy scopes in a feed of their own and pass them on. The guess remains for forwarders that do not register and
for 0.4.0 members. Taking any mark for the widest scope was rejected: a facility with only an OpenRosa forwarder would
never erase a plain note.

**Cost.** One more request of a few bytes in each session between members. A forwarder that registers but never sets
`forwarded` now stops retention on the other members.

**Test.** `FacilityRetentionTest.memberKeepsNotesForAForwarderThatHasMarkedNoneOfTheirKind`.
