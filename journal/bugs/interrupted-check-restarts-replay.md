# Ctrl-C during the final check erased a replay

A tester interrupted a replay at 100% and repeated its command, which deleted the run and began again.

**Cause.** The resume marker was deleted before the results were written.

**Fix.** It is deleted afterwards. A device that had reached the end gets no outage on resuming, which would count
as a fault.

**Cost.** None.

**Test.** `ReplayResumeIT.runWhoseAnalysisFailedIsResumedWithNoAddedFault`.
