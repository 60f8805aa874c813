# The fault checker dated a revocation by the start of its command

**Found by** a tester, with seed 3202: `find_wrong_quarantines` reported 26 entries of six notes. The roster's signed date
was 2.6 s after the command's start, and 0.5 s after the last of these notes was saved, so the rule was wrong.

**Cause.** The record had only the time before `vikela program revoke` started its JVM.

**Fix.** The recorder reads the signed date from `roster.bin`, and fails unless it lies within the command. A note that was saved
after that date must not be shown as a revoked sender's message, and a quarantine before it is wrong, which is stricter than before.

**Cost.** The recorder depends on the encoding of one roster field.

**Test.** `show_note_during_revocation_command` in `faultcheck/tests/scenarios/delivery.py`.
