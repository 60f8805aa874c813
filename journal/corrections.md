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

**Phones on 0.5.0.** Their edits name no message id. At first the clinic marked only the edit, and its original still looked valid. Now `FormEdits`
uses the second option for them: in the commit that appends an edit, it compares its `deprecatedID` with the sender's notes, and states the link
as a fact of both records. An index of every instance id would cost a row for each form, and lack the migrated ones. Only edits have a row, by which an original
that arrives later is found. On real nodes, a 0.5.0 carrier relayed a correction intact, and a 0.5.0 clinic
showed it as an ordinary note.

**Not solved.** An encrypted edit hides its `deprecatedID`. If the device refused the version that an edit names, the edit is marked
but not linked. So is a 0.5.0 edit of a version that the clinic never got or has erased.
