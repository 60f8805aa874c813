# A full disk hid an accepted note from a cursor

**Found by** a tester.

**Symptom.** A reader passed quarantined notes while the device could not record that. They were accepted in place, and
the reader never got them.

**Cause.** The reader relied on the device to append them again.

**Fix.** It reads the entries that lacked a body again, at each start and every 25 s.

**Cost.** One request for each such entry.

**Test.** `ForwarderHistoryTest.readerGetsANoteWhoseListingAFullDeviceDidNotRecord`
