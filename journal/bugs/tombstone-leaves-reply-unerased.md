# A colleague's deletion left a reply's text recoverable

A tester cut a member's first synchronization after the replies and before their notes. When a colleague deleted one of
those notes, the member's data key still recovered its reply from the store's files.

**Cause.** A tombstone required an erasure only if the note's text or [fragments](tombstone-leaves-fragment-unerased.md) had arrived.

**Fix.** Deleting a reply's copy for a note without content requires one too.

**Cost.** One checkpoint for such a tombstone.

**Test.** `OrphanErasureTest.colleaguesDeletionErasesTheReplyToAMissingNote`.
