# An export failed in a directory that cannot be listed

- **Found:** by a tester of the fix for [exported files](exported-file-vanishes-after-power-loss.md).
- **Showed:** `attachments -o` saved nothing if the directory's parent had mode 711, as `/home` may.
- **Cause:** syncing a directory needs the permission to read it.
- **Fix:** `Downloads` syncs only a readable directory.
- **Cost:** a name that was just created in an unreadable directory may not survive a power loss.
- **Test:** `DownloadsTest.fileIsWrittenToADirectoryThatCannotBeListed`, which can fail only without root's exemption from file modes.
