# The fault checker excused wrong `original_incomplete` answers

**Found by** a tester, with doctored records: the 409 passed on the original, on a repeat without an attachment, and with both attachments expired.

**Cause.** The rule looked only at the other note of the request.

**Fix.** The deleted note must be linked as a repeat, by `repeat_of` or `repeated_as`, and have a complete or pending attachment during the call.

**Cost.** None.

**Test.** `reject_deletion_of_repeat` and `reject_deletion_of_unmarked_repeat` in `faultcheck/tests/scenarios/statuses.py`.
