# A new worker's note stalled behind a roster backlog

A tester's courier brought a clinic 1,000 roster entries and an urgent note from the last worker enrolled. The clinic
got the entries, but not the note, although they stayed in range.

**Cause.** Only 16 KiB of entries precede a session's notes. The clinic refused the unknown sender's note, and a session
offers a note once.

**Fix.** Once the peer has acknowledged a longer backlog, `RosterSync` closes the session and requests another at once.
Sending the whole backlog first would have delayed every other urgent note.

**Cost.** One more handshake after a backlog of over about 100 entries. Attachments and files wait for it.

**Test.** `RosterBacklogTest`.
