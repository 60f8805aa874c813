# After a restore without the counter, a routine note blocks an urgent one

- **Found:** by a review.
- **Cause:** Nothing proves that [the spare token](one-token-note-blocks-urgent-note.md) never left, so the routine note
  keeps only its sender's token. The destination holds the urgent note back for it.
- **Fix:** None is possible within the promises. In a second history, the sender gave all other tokens to carriers that
  are now out of range. Sender, new carrier and destination are equal in both. Each way to show the urgent note fails:

  | The sender | Result in the second history |
  | --- | --- |
  | gives the carrier a copy, under any id | one copy over the limit (promise 4) |
  | moves its own copy to the carrier | the same at the next restore, and a lost transfer loses the note (promise 1) |
  | tells the destination not to wait | a gap for a live note that a carrier may still bring (promise 3) |

- **Cost:** The urgent note waits until the routine one arrives by direct contact, a live path or a note file, or expires.
- **Test:** `SenderRestoreTest.carrierDeliversAnUrgentNoteAfterARestoreWithoutTheCounter` is expected to fail.
