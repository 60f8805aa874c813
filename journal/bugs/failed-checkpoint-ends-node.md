# With 5 MiB free, each commit ended the node

- **Found:** by a tester, on tmpfs and ext4. After a deletion the node did not start again.
- **Cause:** a failure counts as a full disk if under 4 MiB are usable. A failed transaction truncated the database first, so one that needed more looked like an I/O error.
  The creation of a database deleted its staging file first in the same way.
- **Fix:** both classify the failure before they free space.
- **Cost:** none.
- **Test:** `NearlyFullDiskTest`.
