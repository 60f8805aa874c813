# A refused request made unsent notes uncancellable

**Found** by a tester. A draft got 507. With no restart or contact, one note then got 409 on cancel, and another ended
`undeliverable` instead of being readdressed to a wiped destination.

**Cause.** A failed commit reloads the heap and starts an epoch. Every loaded copy counted as one that may have left, and
only notes of the present epoch were readdressed.

**Fix.** `ProcessHistory` keeps the ids of the unread own copies, and the epochs, from the start or the latest fence.
It is never stored, so a restore still ends both rights. A cancelled note of an earlier epoch gets its placeholder if a
later epoch has a successor. The epoch itself is not reused: peers may have seen deferred writes that the failure discarded.

**Cost.** About 64 bytes of heap for each unread own copy, and for each reload that commits. A note stops being
cancellable once its stream has 256 later epochs.

**Test.** `FailedCommitTest`. The burn checker matched a gap by the epoch in which its note was saved, which failed in
seed 19. It now requires the epoch of the commit that sealed that form.
