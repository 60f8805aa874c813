# A programme that was restored on another machine reused a device index

**Found by** a test. The next enrolment got the index of one that the backup lacked, which
[gives one worker's referrals to another](restored-roster-reattributes-referrals.md).

**Cause.** Without a `RosterCopy`, any roster counted as the latest. Nothing could get lost entries back from a device.

**Fix.** `roster.stamp` has the inode number, change time and size of the last saved `roster.bin`, which no restore keeps.
With neither a copy nor a matching stamp, changes are refused until a `push`. That takes the device's later entries from
`GET /v1/roster/entries`, verifies them, and [advances the group key](pushed-backup-stops-key-rotation.md). A device that is
itself recovering from a restore confirms nothing. A backup whose later entries the copy has is not rewritten.

**Still open.** If the device lacks a lost change too, neither has a trace of it, so they are indistinguishable from a plain
move. The same holds for a whole directory of 0.4.0, which looks like an upgrade, and for a machine whose copy is as old as the backup.
Devices still mishandle the fork that follows. Random indexes would avoid the reuse, but 0.4.0 needs consecutive ones.

**Cost.** A move to another laptop needs one `push`, or one file copied. One more small write for each change.

**Test.** `RosterCopyTest.programRestoredOnAnotherMachineReusesNoIndex`. `pushToAnOutdatedDeviceReusesNoIndex` and
`undetectedRestoreRevertsNoRevocation` are expected to fail.
