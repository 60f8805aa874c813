# Publishing a directory left the superseded versions of 0.3.0 live

**Found by** a tester. After the upgrade, `publish DIRECTORY` reported "unchanged", and Collect got a form with its superseded media.

**Cause.** Release 0.3.0 kept every version of a name live. Only an upload replaces them, and a saved file was never uploaded.

**Fix.** A saved file is uploaded if this device also lists other live content under its name. The upload states the shortest
lifetime, which keeps the expiry.

**Cost.** One upload for each such file.

**Test.** `LibraryCommandsTest.directoryPublishReplacesThisDevicesOtherLiveVersion`.
