# A laptop that was minutes behind deleted a publisher's titles

**Found by** a test. Every copy of a title went that was published just before its publisher's revocation. Two more tests
showed the opposite: a thief's retraction or title stayed valid if it came before a late `push`.

**Cause.** [The cutoff](laptop-clock-deletes-library.md) trusted the entry's date if that was at most five minutes before
the device's, and never otherwise. That compares two machines' clocks.

**Fix.** The entry has its signer's boot id and uptime. Its age is measured against a later reading of the same boot: that
of a node on the laptop, the one that `push` sends, or the one in a replacement handset's own entry. The
[uptime's advance](laptop-clock-step-skips-quarantine.md) counts, so a corrected date adds nothing, and no limit is needed. A push with no such reading gives a
[provisional cutoff](new-device-accepts-revoked-publisher.md). The first attempt failed for a replacement handset: peers
ignored the age that it stated, as they took it for the revoked one.

**Still open.** After the laptop's reboot, take a correct clock and a revocation an hour ago, or a revocation a minute ago
on a clock that was an hour behind until that reboot. All readings are equal, and what the handset sent in that hour is a
thief's only in the first. A title stays valid in both, and [a retraction is quarantined](reboot-keeps-stolen-retraction.md). Only Linux has a boot id here.

**Cost.** 20 bytes in each dated entry. Without a boot id, the minutes before a prompt `push` no longer count.

**Test.** `RevocationDateTest.authorityThatIsMinutesBehindDeletesNoTitle`, `lateFirstPushDiscardsTheEntriesSinceTheRevocation`
and `replacementHandsetTimesTheRevocationWhateverTheAuthoritysDate`; `RosterPushTest.pushDiscardsATitleFromAfterTheSigning`.
