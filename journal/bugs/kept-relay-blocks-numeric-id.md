# An unlisted relay-2 blocked the new worker 2

A tester's `sync` was refused, although it would have revoked nothing.

**Cause.** The [check of reformatted ids](sync-ignores-other-id-formats.md) matched every unlisted id that had the number.

**Fix.** That match applies only with `--revoke-missing`, which would revoke the unlisted device.

**Cost.** Without that option, a CSV export that has 7 for CHW-7 invites 7, and lists CHW-7 as missing.

**Test.** `SyncCommandTest.unlistedRelayDoesNotBlockANumericId`.
