# Excuses in the black box's rules

A review of the validator found records that were wrong and passed. `RecordValidatorTest` now rejects each.

| Passed before | Rule now |
| --- | --- |
| `destination_reset` for any note to a device that had ever lost a disk | Not for a note saved after its sender had listed that reset |
| `delivered` for a note that no poll saw, if the destination lost its disk | The lost machine's replayers are killed first, and its inboxes are read. Only a machine that an operator powers off keeps the excuse. |
| 507 at any time | Only on a machine that is recorded with `--full-disk` |
| 503 or a refused connection at any time, and so a process that exited unasked | Only from a launch or kill until the device answers again, and at the run's end. A 503 may also follow the 12 s wait for a step. An interrupted upload, however slow, needs a new epoch of the device, and a freeze, or a kill or pause of its own host or of a replayer, within 6 s of its clock: a killed replayer reboots devices whose processes keep running. |
| 100 times the energy budget, as in `UnpacedFaultIT` | Both have the default budget. |
| No copy count in the run with a lost machine | The surviving machine is frozen every 11 s. |

That freeze first reported lost notes. They were readdressed, and `inspect` lists such a copy under its new sealed id.
`inspect` now prints each copy's routing header, and such a note needs one with its sender, incarnation, destination and sequence.

## What stays

- Timeouts and reset connections pass at any time. A slow machine causes them, and no promise bounds a call's duration.
- Expiry may be 250 ms early by the client's clock, which is 15 virtual seconds, since paced clocks differ.
  Gaps are also judged by the handsets' clocks, to one second.
- `delay_s` may be 60 s low. A limit of 20 s failed on two shared cores, at 21 s, for a backlog in a market.
  No device counts time on the air, and the manual allows an estimate an error of an hour.
- Copies are counted only in freezes. The burn test counts them after every commit.
