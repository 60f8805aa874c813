# Correcting a village's name ended its alerts and assignments

A tester changed the spelling in every row of the register. A phone that lacked the village's active alert never showed
it, and its titles were no longer assigned.

**Cause.** The catalog names a village by its index, and a new spelling got a new index.

**Fix.** `sync` keeps the index if all of a village's working devices get one new name, and no row states the old one.
Its facilities, invitations and later replacement handsets take the new name. Trips are found by index.

**Cost.** A register cannot tell a correction from a move of all workers to a new village, so the preview says `rename`;
`edit` always moves. Merging a misspelling into an existing village is a move too, and both commands name a village that
they leave empty. A publisher on 0.4.0 can know only the old name, which still reaches the village.

**Test.** `VillageRenameTest` and `AudienceTest`.
