# The forwarder's heap grew with every note

**Found by** a tester.

**Symptom.** With 48 MB, a forwarder that had 60,000 finished notes could not start.

**Cause.** The ledger kept all rows in a map, and each start built the whole file in memory.

**Fix.** Rows are read from the file, through a hash table in a temporary file. Compaction streams, and a start no
longer rewrites the file. A lock refuses a second forwarder.

**Cost.** 48 to 96 bytes of temporary disk for each row. A start still reads the whole file.

**Test.** `LedgerTest.rowIsReadFromTheFileAndNotFromTheHeap`, `ledgerEqualsAMapThroughGrowthCompactionAndTornLines`
