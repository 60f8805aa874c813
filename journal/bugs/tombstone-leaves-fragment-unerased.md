# A colleague's deletion left a photo's fragment recoverable

`faultcheck` found it with seed 3302. A member had a fragment, but not its note, when a colleague's tombstone arrived. The
data key still recovered the fragment from the database's journal 172 s later.

That run also reported seven attachments as falsely `delivered`. Four were on the disk of a member who never listed their
notes, which [the rule could not see](checker-misses-unlisted-attachment.md). The other three probably were too; that is not established.

**Cause.** A tombstone required an erasure only if the note's text had arrived.

**Fix.** Deleting a note's stored fragments requires one too.

**Cost.** One checkpoint for such a tombstone.

**Test.** `OrphanErasureTest`.
