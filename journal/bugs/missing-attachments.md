# An attachment is missing, not expired

**Problem.** `expired` read as final, but a file or a colleague can bring an attachment at any age. To keep it true, a member
left it `pending` until she had met every colleague since its expiry, for 30 days at most, and a timer dialled colleagues at
each expiry. It was still wrong after 30 days, and meanwhile the nurse read "on its way" and did not ask the sender.

**Options.** A longer timeout only moves the error. `pending` for ever blocks retention and the forwarder. So the state after
the lifetime is `missing`, which promises nothing. The timer, the record of offers and two flags are gone.

**What the wait also did.** It kept retention, and the deletion of a repeat, from erasing a photo that only a colleague had.
Retention now counts from the end of the longest grace period while a facility's note lacks a fragment, and a `missing`
attachment counts as awaited. The times of the members' syncs stay, for the repair of a damaged note alone.

**Cost.** Programs that test for `expired` must test for `missing`. A member's forwarder stops waiting for an attachment at
the lifetime, and posts it later if it comes.
