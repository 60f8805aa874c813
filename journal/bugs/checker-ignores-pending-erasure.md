# The fault checker required an erasure on a full disk

**Found by** a tester, with seed 3202: four deletions got 507 `erasure_pending`, and a snapshot of the still full disk had their content.
That is [documented](../../docs/storage.md#erasure), so the rule was wrong.

**Cause.** `find_unerased_notes` required the erasure as soon as a tombstone was listed. It ignored sent notes whose deletion got that answer.

**Fix.** Each poll records `commit_count`. A deletion without a 204, on a full disk, must be erased by the next 204 of that node, or by its first commit
or start after the fault. Its copy and its listing must be gone at once, also for a sent note.

**Cost.** A colleague's tombstone gets no answer, so on a full disk the rule cannot tell whether the repair reserve sufficed, and waits too.

**Test.** `delete_on_full_disk` and `list_after_refused_deletion` in `faultcheck/tests/scenarios/erasure.py`.
