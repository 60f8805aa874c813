# Corrections

**Problem.** A worker edits a sent form in ODK Collect. The clinic then had two referrals, with weights of 41 and 14 kg, and
neither named the other. Nothing read `meta/deprecatedID`.

**Options.** The last was built, and the second for phones on 0.5.0; the others were rejected on argument.

| Option | Why not |
| --- | --- |
| Retract the original, then send the edit | Two notes, which can arrive days apart. Between them the clinic has no valid referral. |
| The clinic links by `deprecatedID` | It would also serve phones on 0.5.0. But a deleted original has no body, and the chain breaks at a version that never arrived. |
| The edit names one message id | The first plan. If A is delivered, its edit B is cancelled, and C edits B, the clinic has A and C with no link. It also breaks if the clinic has another resend of A than the named one. |
| The edit names every earlier version | Chosen. It costs 9 bytes for each, up to 64. The destination needs no closure: a note is replaced by any note of its sender that lists it. |

**At the sender.** `SentCorrections` stores the links in rows of their own, so they outlive a deletion. The original of an edit is found
by its idempotency key, which is a hash of its instance id. The ids are not part of the request's digest: a restored sender may know
other versions, and a form that 0.5.0 saved must still equal its retry. A corrected note cannot be sent again, because that copy would
arrive after the correction and look current. A cancelled correction never left, so it replaces nothing.

**At the destination.** "No closure" was a wrong guess: a sender lists only what it remembers, and the forwarder saw only the first id. Sender, inbox and
forwarder each had their own idea of a referral's versions. Now `VersionGraph` defines them, and the API lists them as `replaces`.

- Notes with one `instanceID` or request digest are copies of one version. Message ids and `deprecatedID` are edges. The order is topological, and then by
  first send, so it does not depend on arrival. An edge that would close a cycle is dropped.
- Each record keeps digests of both ids, so a tombstone still links. That replaced a scan of the sender's notes for each unlinked edit.
  A backfill adds them to the records of earlier releases, 64 in a step.
- Only applied notes connect. Otherwise a stolen phone could name two referrals in one correction, and the later would hide the earlier.
- Two edits of one absent `deprecatedID` are not connected. A form with a constant one would hide all of a worker's earlier referrals.
- A facility's note has only versions with its own address, as all its members must agree.

**An edit before its original.** ODK Collect can submit edit 2 before edit 1. Nothing links edit 2 to the original until edit 1 comes, and a records
system then has two records for good.

| Option | Verdict |
| --- | --- |
| Refuse until the original is known, as ODK Central does | Loses the correction if the original never comes |
| Hold it in the forwarder | The inbox still shows two referrals, and the edit can go to the wrong clinic |
| Refuse once, and accept the retry | Chosen. Not for urgent edits, nor for a phone that has lost its outbox. |

**Not solved.** An encrypted edit hides its `deprecatedID`. Two versions stay unlinked while the destination lacks the one between them and the sender has
forgotten it. Beyond 256 notes of one referral, only the nearest are ordered.
