# A full disk refused to delete a note

- **Found:** by a tester, on real nodes: 507 for each of 239 notes, although the reserve had 12 MB.
- **Cause:** a deletion rewrites its page of the search index. From 128 KiB that is a new file, which never used the reserve.
- **Fix:** the files of an erasing commit may use it.
- **Cost:** none.
- **Test:** `NearlyFullDiskTest.erasureThatRewritesALargeValueUsesTheReserve`.
