# A failed publication replaced a title with the start of a file

- **Found:** by a tester. `vikela publish` of a video that was still being copied failed with "too many bytes written", and the truncated file replaced the good title.
- **Cause:** the client declared the size once, and noticed the growth only after the device had the whole declared length. A file that was rewritten in place was not noticed at all.
- **Fix:** `UploadedFileStream` returns a file's last bytes only if its size and modification time are unchanged, so the device sees an interrupted upload. Imports and roster pushes use it too. A copy that pauses for the whole upload cannot be told from a finished one.
- **Cost:** one `stat` for each upload.
- **Test:** `DeviceClientTest`.
