# A trace's cells were split at spaces

A tester imported rows such as `36000,"CHW 1","CHW 2"`, and got a device `CHW` that meets everyone.

**Cause.** `TraceLine` split at white space as well as at the delimiter.

**Fix.** It splits at the delimiter only, so such an id is refused and `36 000` is one number.

**Cost.** A row that separates some fields by spaces, and at least three by another delimiter, may be refused.

**Test.** `TraceReaderTest.rejectsMalformedOrAmbiguousTraces` and `mergesSocioPatternsSlots`.
