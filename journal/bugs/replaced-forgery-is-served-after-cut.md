# A thief's file was served after the cut, once a genuine publisher had replaced it

- **Found:** by a tester. Phones served it as outdated, and one that had the cut downloaded it.
- **Cause:** the replacement repeats the forged listing, and stays in force.
- **Fix:** a listing of a handset that has a cut is outdated only if its publication applies.
- **Cost:** a title keeps its latest publications on the heap.
- **Test:** `LibraryCutModelTest`.
