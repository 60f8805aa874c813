# A reply below an urgent follow-up was routine

**Found by** a tester.

**Symptom.** A reply that was typed below a newly arrived urgent follow-up was routine, and named the first note.

**Cause.** The form selected its note once.

**Fix.** An unchanged form moves to an unanswered note that arrived later, urgent ones first, and keeps the focus. The
form of an answered note does so on opening too. A started reply keeps its note.

**Cost.** A keystroke is lost if it falls between the change and the loading of the new draft.

**Test.** `ReplyFormTest.emptyFormAnswersAnUrgentFollowUpAndKeepsTheFocus`,
`startedReplyKeepsItsNoteAndTheNextReplyAnswersTheFollowUp`
