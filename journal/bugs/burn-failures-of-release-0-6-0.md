# Nine of 4,871 new burn runs fail

At `02f385b3`, 23 kinds of burn test each ran about 210 seeds from 6,200,001. No default seed has either cause.

## An urgent note does not cross the gateways

- **Found:** by `GatewayBurnTest` with `-Dburn.seeds=6200179`: "a live note was not confirmed over gateways". The note is still `saved`, is
  reported as overdue, and was not shown. The seed also fails at `d9e18b39`, before offers and statuses were repeated.
- **Cause:** the destination held the note back for a predecessor, of which the sender had only its last token. That body had crossed once with no
  token, and the destination had not kept it, presumably because it could not show it yet. A narrowband session sends a copy only once, and outlasts outages.
- **Fix:** such a copy is offered again after 2 minutes, then at fourfold intervals, until it has a receipt or the destination holds it.
  `GatewayBurnTest` now has this seed. The offers' airtime was not measured in `simulate`.

## The checker demands a fence in a step that the device drops

- **Found:** "a due fence is missing", by `GatewayBurnTest` (seeds 6200005, 6200087 and 6200139; facility seeds 6200015, 6200060, 6200073
  and 6200194) and `HubBurnTest` (seed 6200078).
- **Cause:** the checker. After a load fails on a full disk, `Device.step` drops modem and network events until its retry, five minutes later.
  Such a step has no commit and no command, but `DiskHistory.onStepCompleted` requires the fence once the disk has space.
- **Evidence:** all eight pass if the observers are not told of those steps.
- **Fix:** not made. The checker should require the fence by the retry, and still before any commit or frame.

## After the last fix

At `8d440106`, each kind ran about 100 seeds from 6,300,001: 2,282 passed and 6 failed. Three have the message about the fence (gateway seeds 6300021,
6300029 and 6300055); they were not rerun with the dropped steps hidden. In the other three, all seed 6300061, headquarters keeps an old fleet report of a
device that it has just met. That also fails at `d9e18b39`. Its cause is not traced, and `BurnTest` expects it to fail.
