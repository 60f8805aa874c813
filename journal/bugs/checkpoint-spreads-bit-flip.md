# A checkpoint of a large store turned a repairable bit flip into a lost value

A tester flipped a bit in a page's cell pointers in a database of 22 MB. After a checkpoint, a draft in another sector
was gone.

**Cause.** Only databases of up to 16 MiB were checked before a checkpoint, so SQLite rebalanced the damaged page.

**Fix.** Every checkpoint checks the structure first, except while a migration fills its new file. Checking only the
adjacent rows would miss a damaged list of free pages.

**Cost.** Each checkpoint, which follows 4 to 16 MiB of commits or an erasure, reads the whole database.

**Test.** `StoreDamageTest.checkpointOfALargeDatabaseSpreadsNoDamage`.
