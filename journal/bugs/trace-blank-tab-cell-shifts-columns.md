# A blank cell shifted a trace's columns

A tester's tab-separated row lacked its first device, and a class name became a device.

**Cause.** Consecutive tabs counted as one.

**Fix.** Each tab ends a cell, so the row is refused.

**Cost.** A trace that is aligned with several tabs is refused too.

**Test.** `TraceReaderTest.rejectsMalformedOrAmbiguousTraces`.
