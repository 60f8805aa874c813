# Two bad sectors at the end of the log lose a saved note

A tester saved a note, killed the node, and zeroed both sectors that the commit had written. The note had no state, and
the report listed only a loss of kind `store`.

**Cause.** Those two sectors held every copy of the commit. The commit counter detected the loss, but held nothing of
the note.

**Fix.** The counter's write after each commit has the ids of the notes that it saved, and the report names them as
lost `outbox_note` items. Only the latest commit counts, as an earlier note that a restore erases may have been delivered.

The note itself stays lost, and its id gets 404, so the tester's script still fails. A fault that destroys every sector
that a commit wrote leaves files that do not depend on its content. A third copy would only raise the number of faults to
three, and one beside the counter would put patient data outside the store's erasure.

**Cost.** 64 bytes of the counter, and no further write or sync.

**Test.** `LostLastCommitTest`. `StoreDamageTest.lastCommitSurvivesTheLossOfBothItsSectors` is expected to fail.
