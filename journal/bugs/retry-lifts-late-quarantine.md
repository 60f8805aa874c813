# `inbox --retry` lifted a quarantine

A tester retried a set-aside note just after a revocation had quarantined it, and the records system got it.

**Cause.** `--retry`, `--accept` and both of the app's buttons made the same request.

**Fix.** A retry adds `retry=true`, for which the device refuses a quarantined entry with 409.

**Cost.** A script that used `--retry` for quarantined notes needs `--accept`.

**Test.** `ClientCommandTest.retryLiftsNoQuarantine`.
