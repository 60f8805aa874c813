# A code undid another laptop's edit, or split a renamed village

- **Found:** by a tester. The worker enrolled with a former name and village, and missed alerts.
- **Cause:** an invitation has a copy of the enrolment, which only local edits updated.
- **Fix:** `InvitationUpdater` applies each change and merge of the roster to the unused codes, field by field. A replacement code expires if its id comes to mean another worker.
- **Cost:** one pass over the members for each change while codes are unused. Until a copy of the programme has pushed after the edit, the other copies have its codes unchanged.
- **Test:** `InvitationMergeTest.codeFollowsTheRenamingOfItsVillage` and `replacementKeepsALaterEditAndItsOwn`.
