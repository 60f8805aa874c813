# A restored sender never got her lost statuses again

**Found by** the outside check, seed 8055.

**How it showed.** Her urgent notes showed as unseen for good.

**Cause.** A status's author sends it again when she hears of the fence, but that notice stayed in the sender's village. After a week she also sent only outcomes, and not `seen`.

**Fix.** A fenced device also sends its notice to the villages of the destinations in its outbox. Authors repeat every status of an urgent note, within the same limit of 1,024.

**Cost.** For each fence, one notice of about 75 bytes for each such village, and one status for each urgent note.

**Test.** `RepeatedStatusTest`.
