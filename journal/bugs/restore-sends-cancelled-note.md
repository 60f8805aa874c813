# A restore sent a cancelled note

- **Found:** by the burn test (facility seeds 3330 and 4604) and a review of the known limits, then shown on real nodes.
- **Cause:** A snapshot from between saving and cancelling has the note as `saved`, and a fence keeps every pending
  note.
- **Fix:** The commit counter holds the ids of the last 128 cancelled notes, and a fenced device cancels those again
  before it sends anything. A mere count would have had to hold every pending note for a person, urgent ones included.
  If the counter is lost or restored too, nothing on the device records the cancellation.
- **Cost:** One more sync for each cancellation. The counter file grows from 4,128 to 8,192 bytes, in the same two
  blocks.
- **Test:** `SenderRestoreTest.cancellationOutlivesARestore`. The burn test now excuses a shown cancelled note only
  after a loss of the counter, or a crash before the cancellation's answer.
