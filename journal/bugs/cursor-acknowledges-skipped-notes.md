# A cursor ended the warning of a note that it had skipped

**Found by** a tester.

**Symptom.** With `--cursor` and `--after`, an urgent note that was never printed became `handled`.

**Cause.** The device acknowledged every index up to the position.

**Fix.** The reader passes its start as `skipped`.

**Cost.** One query parameter.

**Test.** `ForwarderHistoryTest.readerStatesNoStatusOfANoteThatItSkipped`
