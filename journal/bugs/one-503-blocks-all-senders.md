# One note that got 503 stopped every sender

**Found by** a tester.

**Symptom.** A receiver answered one note with 503 or 408. No other note was attempted, also after `--skip`.

**Cause.** All entries shared one backoff, in which the failed one always won. A skip counted only after a failure that
was no outage.

**Fix.** Each entry has its own backoff. Only `Retry-After`, or failures of different entries with no success between
them, delay all. A person's skip settles any attempted post. A note that gets such a status twice is marked `failing`.

**Cost.** An outage costs one more request before the shared backoff begins.

**Test.** `ForwarderIsolationTest.backoffOfOneNoteDelaysNoOtherSenderAndEndsWithASkip`, `ForwarderModelTest`
