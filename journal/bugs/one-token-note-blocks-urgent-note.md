# After a restore, a routine note blocked an urgent one

- **Found:** by a review of the known limits, then shown on real nodes. No carrier could take the restored routine note,
  so the clinic held the urgent one back.
- **Cause:** A fence left each own note one token, because the lost store may have given the others away.
- **Fix:** A reserve outside the routers' reach would cost every note a token, and was not built. Routers already leave
  a sender one spare token for a handover. The counter now records, before the commit, when a note gives that one away,
  in one of 128 buckets. It also lists the last 64 loads, which show that it has seen every commit since the snapshot.
  If neither contradicts it, the note keeps two tokens. That is no more than the lost store held.
- **Cost:** One more sync for each start, and for each commit that spends a last spare token. A note still keeps one
  token if the counter is lost or restored, if its bucket is marked, or beyond 1,024 notes; so does a fragment. `vikela
  check` allows the second token only if the history shows that it never left.
- **Test:** `SenderRestoreTest`, and `CopyLimitCheckTest.detectsASpentTokenThatARollbackRevived` for the checker.
