# A note overtook its sender's revocation

**Found by.** A tester.

**Symptom.** A carrier knew of a revocation, but the clinic was 1,000 roster entries behind. It showed the revoked
handset's note as a message.

**Cause.** Only the first 16 KiB of a roster backlog precede the notes.

**Fix.** A device sends the roster up to a handset's revocation before any body from that handset. Quarantining the note afterwards is not enough, as a forwarder may have posted it by then.

**Cost.** In such a session, later notes wait for that backlog too.

**Test.** `RevocationTest.revocationBehindARosterBacklogPrecedesTheHandsetsNote`.
