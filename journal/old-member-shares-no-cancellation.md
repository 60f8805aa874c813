# A member who runs 0.4.0 shares no cancellation of an earlier epoch

**Found** by a tester. A facility's note was cancelled after a failed commit and a later note. A member who copied the
notes from a colleague on 0.4.0 listed an `elsewhere` entry for the cancelled one. No note is lost.

**Cause.** The summaries of 0.4.0 state only the cancellations of the entry's own epoch, and the later note was sealed
before the cancellation. [The earlier fix](cancelled-note-shown-as-elsewhere.md) changed only the sharing member.

**Fix.** Open; none has been attempted. The receiver needs the range from the sender or from an upgraded member.

**Test.** `FacilityFailedCommitTest.colleagueGetsNoEntryIfTheSummariesOmitTheCancellation`, expected to fail. It removes
the sharing member's stored ranges instead of running 0.4.0.
