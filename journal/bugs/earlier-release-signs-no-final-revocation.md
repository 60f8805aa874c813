# An earlier release prints "Revoked" for a void phone, and `--keep` undoes that (open)

- **Found:** by a tester, with an unreleased build. Then run with 0.5.0 and 0.6.0-SNAPSHOT (`8622837a`), which behave alike.
- **Shows:** only if the earlier program runs on a directory that an upgraded one has written, which the upgrade steps forbid. Its own directory's push fails with an error.
  `revoke` of a phone that a push has revoked signs nothing, and a later `laptop revoke --keep` enrols that phone. After the keep, its `revoke` works.
- **Cause:** it takes the conditional revocation for a final one, so the roster has no trace of the command.
- **Rejected:** an entry that it cannot read, since its devices would then serve a thief. Undoing conditional revocations, which costs an honest phone with no operator's mistake.
- **Not tried:** a format of `roster.bin` that earlier programs refuse.
- **Test:** `VoidEnrolmentTest.revocationByRelease050OutlastsALaterKeep`, which repeats that release's condition and is expected to fail.
