# A cursor of the change feed names the history that its reader saw

**Symptom.** After a whole image of 0.5.0 was restored on an upgraded node, `GET /v1/changes` accepted a later cursor.

**Cause.** A cursor named the epoch of the last change that its reader had passed. That is too little in two ways.
An upgraded store has entries and no changes, so all images of one device issued the same cursor. And a change lists
the entry's present state, so a reader in the middle of the log has seen later changes than its cursor names.

**Fix.** A store with entries and an empty log appends one baseline change at its first load, and a cursor that precedes it
restarts. A cursor names the log's last change at the time of the read.

**Tests.** `ChangeFeedTest.imageThatPrecedesTheLogRestartsTheReaderOfALaterOne` and
`imageThatLacksAStateWhichTheReaderSawAheadOfItsCursorRestartsIt` failed first.
