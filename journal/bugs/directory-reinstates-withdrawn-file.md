# A publisher revives her own withdrawn file by accident

**Found by** two testers, with a renamed directory and in the app. The wrong chart was current again, and its
notices vanished.

**Cause.** The device exempted the handset that had withdrawn the title, and the command compared only entries of
the same name.

**Fix.** Withdrawn content always needs `reinstate`, and the refusal gives the reason. A directory also refuses
replaced content under any name. A return to an own replaced version with one file stays allowed: it is the usual
rollback.

**Cost.** A program that withdraws a title and publishes it again must set `reinstate`.

**Test.** `VersionChainTest.publisherMustReinstateHerOwnWithdrawal`,
`LibraryCommandsTest.directoryPublishRefusesEndedContentUnderANewPath`
