# Members behind a hub left part of a backlog unconfirmed

- **Found:** by a tester, on real nodes. Of 30,000 notes that both members had, 818 stayed `pending` with every link up.
- **Cause:** a member challenged its colleagues for every note at once. Each note makes four rumors or more, and a log holds 16,384.
  So a challenge was dropped before its response came, by its issuer or by the hub, and only the next offer repeated it.
- **Fix:** `ChallengeWindow` keeps at most 1,024 items open, and each confirmation opens the next that waits. The log retains the rumors of open items.
  An item gives way after an hour. Those past half their lifetime have their own window, since an absent third member holds up the others.
- **Rejected:** recognising a dropped challenge by its nonce. That helps neither at the hub, nor when the first of two responses is dropped.
- **Cost:** about 60 bytes of heap for each waiting item, up to 131,072 a window. Members that are never connected together open 1,024 items an hour each. No format changed.
  Several facilities with backlogs can still overflow a hub's log while a member is away. Their items wait for the timeout.
- **Test:** `FacilityBacklogTest`, which left 3,280 of 6,000 notes unconfirmed before.
