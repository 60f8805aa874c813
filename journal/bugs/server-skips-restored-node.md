# `serve --push` did not push again to a restored node

- **Found:** by a tester. The node lacked the roster's changes until the next one.
- **Cause:** The server remembered only which version of the file it had pushed.
- **Fix:** It also pushes when the node's incarnation or epoch has changed.
- **Cost:** One local status call a second.
- **Test:** `RosterPushTest.serverPushesAgainAfterItsNodeIsWiped`.
