# The fault checker rejected a 503 from a starting node

**Found by** a run of seed 3302: a killed node answered one call after it had begun to listen, and before it had opened its device.

**Cause.** `find_unexplained_failures` knew only the 503 of a reset device, and not [that of a stopped one](../../docs/api.md#errors-and-limits).

**Fix.** A 503 with that `detail` passes only during a recorded restart of its node.

**Cost.** None.

**Test.** `call_starting_node` in `faultcheck/tests/scenarios/statuses.py`.
