# An open radio link led to a gateway's former village

- **Found:** by a tester, with mock modems. After the gateway's village was edited, urgent replies to that village did not cross.
- **Cause:** `GatewayRoutes` took the village from the session's start.
- **Fix:** it reads the roster, and updates its routes when a peer's entry changes.
- **Cost:** none.
- **Test:** `MovedGatewayTest`.
