# A client with a cursor got a repaired note twice

- **Found:** by a tester. `vikela inbox --cursor` had printed a note. After damage, another client's listing and a repair, it printed it again.
- **Cause:** a repair [appends the note if any client has listed its gap](cursor-client-misses-repaired-note.md).
- **Fix:** in the client, since one that read the note and one that read the gap send the device the same request. The cursor
  records the notes that it handled without a body, and skips the repair of any other.
- **Cost:** `missing_bodies` in the cursor file, and one request for each entry with `accepted_from`. Another program must
  apply the same rule, which docs/api.md states. A repair is still printed if 0.4.0 or `--after` passed its first entry.
- **Test:** `DamagedNodeTest.eachCursorGetsARepairedNoteOnce`.
