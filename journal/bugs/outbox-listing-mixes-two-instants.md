# An outbox listing mixed two instants

**Found by** [the outside check](../four-machine-faults.md#the-repeat-on-one-machine), seed 4.

**Symptom.** A listed note was `confirmed` with a `delivered` photo, which says that two members have the photo. One had it.

**Cause.** `OutboxReader` read a batch's states in one device call, and each note's attachments in a later one. The photo's
late receipt came between the two.

**Fix.** The batch only selects the notes. One call reads all fields of a note, and applies the listing's filter again.
The inbox and the archive already read an entry in one call. The number of calls is unchanged.

**Test.** `OutboxReaderTest` delivers a note before each device call in turn.
