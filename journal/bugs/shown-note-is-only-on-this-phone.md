# A note that its destination showed was "only on this phone"

- **Found by** a tester, on real nodes.
- **Showed:** the link was cut between a direct delivery and its receipt, and the outbox said `only_here`.
- **Cause:** the location came from the token count, and a direct delivery spends no token.
- **Fix:** a session that ends with an unanswered body for the destination records that, and the location is `unconfirmed`. `mayHaveLeft` was rejected: it is true after every restart, which would hide the warning. A crash of the sender during the transfer still leaves `only_here`.
- **Cost:** one commit after such a cut.
- **Test:** `ManualHandoverTest`.
