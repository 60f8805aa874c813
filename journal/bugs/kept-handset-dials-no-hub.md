# A stopped phone never learned from a hub that it was kept

- **Found:** by a tester. A team's laptop had revoked the phone, and headquarters voided that. It stayed locked until it was near an informed device.
- **Cause:** a withdrawn handset dialled nothing.
- **Fix:** unless the programme's key has ended it for good, it dials one hub every 6 hours. The hub's own roster decides the handshake.
- **Cost:** four handshakes a day, within the budgets for polls.
- **Tests:** `LaptopConflictTest.handsetThatHeadquartersKeepsLearnsItFromAHub` and `VoidEnrolmentTest.handsetThatOnlyDialsAHubGetsNothingUntilItIsKept`.
