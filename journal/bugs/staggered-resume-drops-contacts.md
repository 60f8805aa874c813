# Machines that resumed minutes apart skipped their contacts

A tester resumed two machines 75 s apart. Each ran alone, and the run passed with 11% of notes in time and no
caveat.

**Cause.** A resumed replayer gave its peers one failure timeout, and skipped stays left no record.

**Fix.** In an unpaced run, peers have the 10 minutes of a new start, counted from the launcher's start. Peers that
the checkpoint lists as done are not awaited. A stay that is skipped for an unreachable peer is recorded as
`StaySkipped`, and the results warn of it. A paced run does not wait, because it must serve its clients during a
partition.

**Cost.** A resumed run whose other machine never returns ends 10 minutes later. One new history record.

**Test.** `ReplayResumeIT.machineThatResumesFirstWaitsForTheOther`, `RunAnalysisTest.warnsOfSkippedContacts`.
