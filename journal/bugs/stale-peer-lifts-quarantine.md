# An uninformed peer lifted the quarantine

A tester restored a clinic from before a revocation, and kept its counter. After a meeting with a worker who had not
heard of the revocation, the clinic showed and forwarded the stolen handset's note.

**Cause.** Any peer's complete roster, or any pushed one, ended the roster's recovery, although the counter proved that
it lacked a revocation.

**Fix.** `Membership` accepts no witness and ends no recovery below the counter's revocation version.

**Cost.** Such a device quarantines every new note until it has the revocation again, however many peers it meets before
that.

**Test.** `ForgottenRevocationTest`, with a peer and with a push.

The tester's script can no longer set up: it needs a session with the revoked handset, which a restored device
[refuses](restored-member-trusts-revoked-member.md).
