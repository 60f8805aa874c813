# An accepted note reaches every cursor client once

**Problem.** One client reads a note as a message. Its sender is revoked, a second client passes the entry as quarantined, and a
person accepts it. The second client needs a new entry, which the first must skip. Release 0.5.0's rules skip it only if its
predecessor "is now a `damaged` gap", so its `vikela inbox --cursor` printed the note twice from a node of this version.

| Option | Verdict |
| --- | --- |
| Accept in place | The second client never gets the note. |
| Keep listing it as a message, or count a listing as `HANDLED` | Any listing would release a thief's note, and a read would write. |
| Tell the clients apart | Both send the same `after` and `after_epoch`. |
| List it again under its old index, with an epoch of its own | Rule 1 then drops the repeat, but a client that keeps only an index loops. |
| **A superseded entry that was ever a message reads as a `damaged` gap** | Chosen. Only the JSON says so. An entry that was quarantined from its arrival stays as it was. |

With 0.5.0's command, a client from before the revocation, one from the quarantine and one from after it got the note 2, 1 and 1
times, and now get it once each. `AcceptedNoteCursorTest` has the same histories.

**Accept, restore, accept.** The restored store is the same whether or not the lost branch accepted the note, so it must list the note
again. The commit counter proves that commits were lost, and not which. Only the client can know: the present rule drops a repeat by its
`message_id`, and `InboxCursor` forgets a missing body once it has it. A client of 0.5.0 that met the note in quarantine gets it twice, as from 0.5.0.

## The other wrong statuses

| Symptom | Cause | Rule now |
| --- | --- | --- |
| No decision notice, no change and no button for a deleted note | Statuses were part of the payload's view | A tombstone keeps its dispute, and its sender in the summary |
| A restored correction replaced its original | The resolver asked only about revocation | A quarantined correction is disputed, whatever the cause |
| An original looked valid on a member who lacked its correction, or had just copied it | Only the correction's record had the link | A correction is a fact of its original, as a retraction is |
| An ODK edit of 0.5.0 missed an original over 512 notes back | A bound on the search | No bound. Such an edit costs 0.09 ms of CPU for each stored form of its sender: 450 ms for 5,000. |
| A note that always got 500 blocked its sender unseen | [No answer tells it from an outage](forwarder-ledger.md#a-failing-note-or-an-outage) | The mark `failing` shows it to a person, who can skip it |
| A title got 404 after a 507, and a withdrawal was undone | A failed commit dropped the catalog pages that a full disk kept on the heap | They outlive the reload. Putting them in every later commit could block the deletion that frees space. |

**A post under its key.** `sender_status`, `recovered`, `index` and the names are documented fields that change. Only the cursor file has
their first values. A copy in the store would be lost by the restores that cause most repeats, and a new key would make a duplicate
referral. So a forwarder with no record of an attempt posts the present values. The conversion of an old cursor records only the entries
that the inbox has at that moment; skipping every position that the old cursor had passed would instead lose a refused note.

**Wrong guess.** That three failing burn seeds were faults of the product. Seed 568 was [a carrier's fragment](bugs/fragment-of-unshown-note-outlives-expiry.md).
In seed 203351 a revocation reached one device, whose store was wiped: its counter alone remembered it, so it alone suspended that
handset's alert. Both are stated limits, and both seeds pass on the unchanged product once the checker allows for them.
