# A sender that was switched off ignored the wipe of an only member

- **Found:** by a tester. The note stayed `single_member` with no warning, and no inbox had it.
- **Cause:** the sender dated the fence as its age clock minus the fence's age. That clock omits outages, so the fence
  seemed to precede the note.
- **Fix:** it also stores the latest stamp that can precede the fence, with its outages as the wall clock measured them.
  A note from before an unmeasured outage always can.
- **Cost:** tag 2 of an announcement's row. After a reset of the wall clock, news of an earlier fence can give a false
  warning. A wall clock that stood still during the outage still hides the loss.
- **Test:** `SoleMemberTest.wipeDuringTheSendersOutageWarns` and `wipeBeforeANoteGivesNoWarningAfterAnOutage`.
