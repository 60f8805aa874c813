# A removed member rejoined through an invitation

A tester invited a member's replacement with a `facility` column, and then removed the member with `sync`. The new
handset joined the facility and read its notes. A test showed the same for `facility remove`.

**Cause.** An invitation lists the facilities to join, and no removal edited that list.

**Fix.** `sync` keeps only the register's facilities in a replacement's invitation. `ProgramDirectory.changeRoster`
removes each membership that a change ends from the invitations, before it saves the roster. That covers a closed
facility too, which made its invitations unusable.

**Cost.** Roster changes now read `invitations.json`, so they stop with its usual message if that file is damaged.

**Test.** `SyncCommandTest.removalAlsoLeavesTheReplacementOutOfTheFacility` and `closedFacilityLeavesTheInvitations`.
