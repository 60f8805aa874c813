# Corrections

**Problem.** A worker edits a sent form in ODK Collect. The clinic then had two referrals, with weights of 41 and 14 kg, and
neither named the other. Nothing read `meta/deprecatedID`.

**Options.** Only the last was built; the others were rejected on argument.

| Option | Why not |
| --- | --- |
| Retract the original, then send the edit | Two notes, which can arrive days apart. Between them the clinic has no valid referral. |
| The clinic links by `deprecatedID` | It would also serve phones on 0.5.0. But `core` parses no XML, a deleted original has no body, and the chain breaks at a version that never arrived. |
| The edit names one message id | The first plan. If A is delivered, its edit B is cancelled, and C edits B, the clinic has A and C with no link. It also breaks if the clinic has another resend of A than the named one. |
| The edit names every earlier version | Chosen. It costs 9 bytes for each, up to 64. The destination needs no closure: a note is replaced by any note of its sender that lists it. |

**At the sender.** `SentCorrections` stores the links in rows of their own, so they outlive a deletion. The original of an edit is found
by its idempotency key, which is a hash of its instance id. The ids are not part of the request's digest: a restored sender may know
other versions, and a form that 0.5.0 saved must still equal its retry. A corrected note cannot be sent again, because that copy would
arrive after the correction and look current. A cancelled correction never left, so it replaces nothing.

**Phones on 0.5.0.** Their edits have no link. The clinic's app reads `deprecatedID` itself and marks the edit, so the nurse knows
which of two forms counts. The original is not marked. On real nodes, a 0.5.0 carrier relayed a correction intact, and a 0.5.0 clinic
showed it as an ordinary note.

**Not solved.** An encrypted edit hides its `deprecatedID`. If the device refused the version that an edit names, the edit is marked
but not linked.
