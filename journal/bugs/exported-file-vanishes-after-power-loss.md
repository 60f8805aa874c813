# An exported file vanished in a power loss

- **Found:** by a tester, on a loop device.
- **Showed:** `export-note` and `inbox --export` had reported a file, and only a hidden partial one remained.
- **Cause:** `Downloads` synced the content, but not the directory after the renaming.
- **Fix:** it syncs the directory.
- **Cost:** one more sync for each file.
- **Test:** `DownloadsTest`.
