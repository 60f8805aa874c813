# A restored sender's earlier notes got no entry

**Found by.** The [four-machine check](../four-machine-faults.md).

**Symptom.** After a sender's restore, a member that was behind showed its new note with nothing for the earlier,
confirmed ones.

**Cause.** A header omits confirmed epochs, and a new incarnation starts at sequence 1, so no hole was visible.

**Fix.** A facility note's header states the last omitted epoch of each of its sender's last 32 incarnations, and their
cancellations. The member appends `elsewhere` up to the end of each. An earlier attempt inferred the range from the
header's last receipt, and was reverted after burn seed 17. In that seed a replacement handset ran on the old handset's
store: it kept that receipt, but stated none of the old cancellations, so the entry covered a cancelled note. Omitted
epochs and cancellations are now kept and dropped together. No header can state notes that a wipe or restore erased from
the sender.

**Cost.** About 13 bytes in each facility note for each such incarnation, which is one for a sender that has only
restarted.

**Test.** `FacilityDeliveryTest.receiptedNotesOfAnEarlierIncarnationGetAnElsewhereEntry`, and
`SkippedNoteEntryTest.noEntryCoversANoteThatAReplacedHandsetCancelled` for the reverted attempt.
