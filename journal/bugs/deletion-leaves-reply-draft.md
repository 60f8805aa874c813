# A deletion left patient data on a colleague's phone

A tester saw it in a browser: one member deleted a note, and the other's unfinished reply kept the patient's name and
photo. An open form still quoted the note, and the viewer showed its photo.

**Cause.** Only the deleting browser discarded the draft.

**Fix.** The commit that erases a note also erases the drafts of replies to it. An open page clears its form, says
why, and closes the viewer.

**Cost.** A reply that a member is still writing is lost when a colleague deletes its note.
[Retention spares such a note](retention-erases-reply-draft.md).

**Test.** `FacilityNotesTest.deletionByAColleagueErasesTheDraftOfAReplyWhileTheAppIsClosed`,
`OpenNoteTest.deletionElsewhereClosesTheViewerAndErasesTheReply`.
