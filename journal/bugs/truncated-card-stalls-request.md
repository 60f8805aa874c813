# A truncated card stalled a requested title

**Found by** a tester, as a regression of [hiding an import's request](card-import-pulls-title-over-uplink.md). The title was
still `partial` 150 s after the uplink had returned. A damaged manifest had the same effect.

**Cause.** An interrupted import timed out after a minute, but nothing opened a session then. The next idle one can be an hour later.

**Fix.** A timer announces the request when its import times out.

**Cost.** The request still waits for that minute.

**Test.** `UplinkGatewayTest.damagedOrInterruptedImportCompletesOverTheUplink` and
`importWithADamagedManifestCompletesOverTheUplink`.
