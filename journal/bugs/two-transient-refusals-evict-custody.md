# Two brief refusals evict a copy in custody

A tester imported twice on a briefly full disk, with free space in between, and lost the video.

**Cause.** Only a step that sees spare space forgets the first refusal, and an idle device makes none.

**Fix.** After a refusal the device asks for a step each second, and forgets the refusal once it sees free space, or
after 15 s without another.

**Cost.** Up to 15 steps after each refusal.

**Test.** `FlashDamageTest.twoTransientRefusalsOfANoteFileEvictNothing`.
