# An absent member's backlog blocked the confirmation of new notes

- **Found:** by a tester. After 1,100 notes that awaited an absent member, a note stayed `pending` although she had been removed, or was not in its facility.
- **Cause:** one `ChallengeWindow` served all facilities, and its items stayed open for an hour, whoever they awaited.
- **Fix:** each facility has its own windows, and a change of its members closes their items. Those are challenged again at a later offer.
- **Rejected:** closing an item at its first response. The log would drop that before the second came, and an absent only colleague would still block other facilities.
- **Cost:** a member of several facilities has up to 1,024 open items for each. No format changed.
- **Test:** `FacilityBacklogTest.backlogOfAnAbsentMemberDelaysNoNoteThatDoesNotNeedHer`.
