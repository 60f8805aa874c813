# A wrong or missing date defeated a publisher's revocation

**Found by** a review. A carrier whose date was behind passed on a stolen handset's later withdrawal, as did any carrier
if 0.4.0 had signed the revocation. A carrier whose date was ahead discarded the only copy of a genuine title.

**Cause.** [The rule](revoked-publisher-changes-catalog.md) compared only wall clocks.

**Fix.** A page travels with the time since it left its signer, and a revocation with the time since a device first had
it, both summed over age clocks. A page that is provably the younger of the two is refused, whatever the dates. A late
date counts only if the estimated ages agree. An undated revocation takes the date of its first arrival.

The log's last valid position, from the roster or from an informed device, would need no clock. But neither knows the
entries that are still on their way, so a lost handset's last titles would be deleted, and its last withdrawals undone.

**Still open.** A card has no age clock. Take a carrier with a correct date, who receives a genuine withdrawal and
exports it a day before the revocation, and one whose date is a day behind, who does both just after it. The importer
gets the same card at the same time, and must apply only the first. The same holds by radio for a carrier with an early
date that has rebooted since: its inputs equal those of one whose correct clock stood still while it was off.
[A relay on 0.4.0](upgrade-accepts-revoked-publishers-entries.md) states no time at all.

**Cost.** 10 more bytes for each page sent, 20 for each part stored, and about 8 and a row for each withdrawn publisher.
An enrolled device that overstates a revocation's age can make peers discard that publisher's earlier entries.

**Test.** `RevocationDateTest`. Its `laterEntryIsRefusedFromACarrierWhoseClockIsBehind` uses a card, and is expected to fail.
