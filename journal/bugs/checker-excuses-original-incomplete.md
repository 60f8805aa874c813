# The fault checker excused wrong `original_incomplete` answers

**Found by** a tester, with doctored records: the 409 passed on the original, on a repeat without an attachment, and with both attachments expired.
It later passed with a second attachment that had expired on both notes, and failed wrongly if the original listed fewer attachments.

**Cause.** The rule looked only at the other note of the request. The first fix compared states, and not hashes.

**Fix.** The deleted note must be linked as a repeat, by `repeat_of` or `repeated_as`, and have a complete or pending attachment during the call
whose hash is not complete on the original.

**Cost.** None.

**Test.** The `reject_deletion_` scenarios in `faultcheck/tests/scenarios/statuses.py`.
