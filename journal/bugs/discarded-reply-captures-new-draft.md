# A new note was stored as a discarded reply

**Found by** a tester.

**Symptom.** After a reply was discarded under Write, the next note typed there appeared below the first patient's note,
and was erased with it.

**Cause.** The cleared form became that of a new note, but kept the reply's key.

**Fix.** Write opens the new note's own draft once a reply's key holds no reply, also after Back or a reload. A draft
that is still in memory takes the defaults of the screen that reopens it.

**Cost.** None. A draft that 0.4.0 stored under such a key keeps it until it is sent or discarded.

**Test.** `ReplyFormTest.noteWrittenAfterADiscardedReplyIsNoReplyDraft`, `addressOfAReplyThatNoLongerExistsOpensANewNote`
