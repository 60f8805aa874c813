# A member who runs 0.4.0 shared no cancellation of an earlier epoch

**Found** by a tester. A facility's note was cancelled after a failed commit and a later note. A member who copied the
notes from a colleague on 0.4.0 listed an `elsewhere` entry for the cancelled one. No note was lost.

**Cause.** The summaries of 0.4.0 state only the cancellations of the entry's own epoch, and the later note was sealed
before the cancellation. [The earlier fix](cancelled-note-shown-as-elsewhere.md) changed only the sharing member.

**Fix.** The sender also states the cancelled sequence under the epochs of its successors, so 0.4.0 shares it. It precedes
those epochs' first sequences, and a member who copies a successor finds its true epoch in that note's header.
A first attempt sent the placeholder in each session with a member. It only unlisted the entry afterwards, and was dropped.

**Cost.** Up to four more ranges in later headers for such a cancellation; a fifth later epoch gets none.
A copying member who runs 0.4.0 herself still gets the entry.

**Test.** `FacilityFailedCommitTest.colleagueGetsNoEntryIfTheSummariesOmitEarlierEpochs`, which filters the sharing member's
stored ranges as 0.4.0 filters its summaries.
