# A forked push reported a revocation that left the current handset enrolled

A tester's restored programme lacked a worker's replacement, and revoked her. The refused `push` named the revocation
as imported, but her current handset was still `enrolled`.

**Cause.** The entry revokes the earlier handset, and the message did not check the current one.

**Fix.** The message lists an id as revoked only if the device has no enrolled handset for it, and names the others
as still enrolled. The fork cannot revoke a handset whose key it lacks.

**Cost.** None.

**Test.** `RosterPushTest.forkedRevocationOfAReplacedHandsetIsNotReportedAsApplied`.
