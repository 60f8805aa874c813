# A full disk refuses the first import of a note file

A tester imported an urgent note where only a title in custody could make room. The import got 507, and a repeat 12 s
later succeeded.

**Cause.** Custody gives way only to [a second refusal, 5 s after the first](transient-full-disk-evicts-last-copy.md),
and nothing repeats an import.

**Fix.** An import may use half of the inbox's reserve of 1 MiB, so the tester's file fits beside the title. With less
space, the request repeats a refused block each second, until it fits or the title has given way. Evicting at the first
refusal would bring back the loss of a last copy.

**Cost.** An import that nothing can make room for gets its 507 after 6 s.

**Test.** `FlashDamageTest.noteFileThatFitsInTheReserveEvictsNothing`, and `NoteFileHandlersTest`. The latter replaces a
test of `core`, which cannot wait within a call.
