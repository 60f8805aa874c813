# Driving real modems

## The problem

The device keeps the duty cycle from two facts that the host supplies: an airtime that is never too short, and a report
that is never earlier than the frame's end. Standard KISS gives neither. No radio was available, so the counterparts
were Dire Wolf 1.6 and a mock.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Which LoRa firmware | MeshCore. It reports the end of each frame, and keeps the standard commands. | RNode gives commands 1 to 6 other meanings, so its host must not be mistaken either way. |
| How to know the firmware | The operator names it. | Probing. `SetHardware` means something else on each modem. |
| A board that restarts | Frequency and power are read back before each frame. | Setting them once. A USB bridge stays open while its board returns to the frequency that it was built with. |
| A plain modem's airtime | The node sets its delays, and the budget counts the most bit stuffing, 20%. | The mean for random bytes, under 2%, which is no bound |
| A plain modem's carrier sense | Off under a duty cycle | On. It can hold frames for any time and send them together, and the host cannot tell. |
| The serial library | jSerialComm, in `node` only | |

## Wrong guesses

- I first reported a plain modem's frame as ended after its budgeted airtime. For a long frame that is about 0.3 s late,
  and the protocol ignores a grant that comes while it believes that it transmits. The driver now counts the frame's own
  bits, and reports what it heard meanwhile after the end.
- Given a path that does not exist, jSerialComm opens the device of the same last name in `/dev`. A missing `tty` in a
  temporary directory became the terminal. The driver now checks the path first.
- The five-node test first awaited every receipt, and timed out. Over two hops, a routine predecessor's receipt did not
  return. `1e516a2b` returns it.

Dire Wolf cannot bind its TCP ports to loopback. The test turns them off and uses its serial port, so it needs no network
namespace and no root.
