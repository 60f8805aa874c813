# Members disagreed on the original after a resend to a second facility

**Found** by a tester. A note to a clinic was resent to a hospital, and then to the clinic. A member of both had the last as
the original, and her colleague the first. Each deleted her repeat, which erased both.

**Cause.** A request had one original for all destinations, and [any facility's note replaced that of another](first-facility-note-marked-as-repeat.md).

**Fix.** Notes to different facilities are never linked: deleting either erases the only note that its other members have.
Each facility after the first has its own row of the request, whose key ends with the destination.

**Cost.** A member of both sees two unmarked notes, as the members of one each do. If 0.4.0 stored a second facility's note as a
repeat, a later resend to that facility becomes its original on that device.

**Test.** `RedirectedResendTest.eachFacilityKeepsItsFirstNoteAsTheOriginal` and `facilityNoteIsNoRepeatOfAnotherFacilitysNote`.
