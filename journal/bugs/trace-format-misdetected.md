# Other trace layouts were read as `t i j`

A tester imported a ONE trace with decimal commas, and a contact log with its times first. Fractions and end times
became devices.

**Cause.** One comma made the comma the delimiter, and an unknown header was skipped.

**Fix.** A delimiter must occur twice, as a row has three fields. A header that names a time over a device column is
refused.

**Cost.** None.

**Test.** `TraceReaderTest.readsOneEventsWithDecimalCommas` and `rejectsMalformedOrAmbiguousTraces`.
