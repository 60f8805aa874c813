# One commit per step, and reloading instead of undo

**Problem.** Every promise needs "durable before it is sent", through crashes and full disks, in five
features at once. A district also makes millions of commits, so none may be spent on soft state.

| Option | Verdict |
| --- | --- |
| Each feature commits, then sends | Not built. The order would have to be right at every call site, and a step that touches notes, receipts and files would pay three fsyncs. |
| Features change their heap only after the commit succeeds | Not built. Every change would be written twice, once as a plan and once as its effect. |
| **Features change heap and transaction freely; on any failure the device drops its heap and reloads** | Chosen. A full disk runs the crash path, which the burn test exercises anyway. |

The price is a reload for each failed commit, 0.34 s with 10,000 stored notes and 0.93 s with 100,000.
An expiry timer on a full disk would repeat that forever, so timers are held for five minutes after a
failure.

**Rollback.** A counter that moves only at boot cannot tell a snapshot from earlier in the same boot, so
it moves at every commit. Peers keep a tagged commit number as a second witness. Without the tag, any
enrolled peer could make a device fence itself.

**Handshake.** A symmetric one takes two steps at each end before data flows. Letting the responder
confirm first puts the initiator's offers in the third flight. That saves only 20 ms of radio time, but
each step is a network round trip in a replay.

**Closing.** An idle link costs 150 mW, so holding it for a 100 s contact costs 15 J, fifty times the
0.3 J of setting it up again. Frames therefore carry an idle bit and a received count, and the link closes
as soon as both ends are done.

**Wrong guesses.**
- Routers had their own advert formats with no tag, so two devices with different policies aborted
  every session, direct delivery included. Adverts now name their policy.
- Signature checks looked negligible. With 10,000 faults they were 26% of a simulation's CPU, because
  every device verified the same announcements. Devices in one process now share successful results of
  that pure function. A handset pays the full 0.13 ms for each.
- Beacon sections had 90 bytes each. Discovery needed none and crowds needed all 180.
