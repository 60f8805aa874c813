# The handset's radio

The device's radio contract was written for a model. It promises one ordered stream of frames whose bearer changes
with no loss, one link for two crossing dials, and an address that can be dialled for a minute. Android offers none
of those. No handset was available, so every choice below rests on Android's source and reference, and on a fake
that we wrote from the same reading. Rejected options were reasoned about, not built, unless they have a figure.

## One stream over several bearers

| option | outcome |
| --- | --- |
| Drain the old bearer, then switch with a marker | Cannot work when Wi-Fi fails, because the marker is lost with it. |
| Close the link, and dial again on the other bearer | Costs a handshake and an inventory at each change, and contradicts the model. |
| Keep unacknowledged bytes, and send them all again after any change | Chosen. A join, a leave and the loss of either bearer are one code path, and the ends need not agree on when it happens. |

The window is 256 KiB: 2 MB/s for a round trip of 130 ms. The LAN's framing runs on top unchanged, so a send
completes, and a silent peer times out, by the same rules on every bearer. BLE stays connected during Wi-Fi. The
model does not count such a link against the limit of three, but a controller may.

## Discovery and dials

| question | choice | rejected |
| --- | --- | --- |
| What names a peer? | Its advert payload. That also merges its BLE and LAN adverts into one address. | The hardware address: it rotates, and a caller connects from another one than it advertises. |
| Where is the PSM? | In the scan response, as service data | Reading it over GATT adds a connection and a service discovery to each dial. |
| L2CAP fails | The same dial continues on GATT. | Failing the dial: a phone with broken L2CAP would be unreachable. The price is that a transient failure gives a link at a quarter of the rate, and that a dial to an absent peer takes 16 s, not the model's 3 s. |
| Crossing dials | A dial that has sent no preamble yields; otherwise a random rank decides. | A fixed order refuses a working connection in favour of one that may still fail. |
| A sixth scan start in 30 s | Deferred. Restarts after an adapter toggle are not in the device's own count. | Passing it on leaves the scan off with no error. |

## Wi-Fi groups

The device asks for a group whenever a session's backlog is large, also on a LAN link and beside a peer whose Wi-Fi
is off. The radio therefore reports the group at once, and creates it at the first request to join. The total delay
is the same, nobody pays for a group that is never joined, and a failed creation becomes a failed join, which the
device already retries.

Below API 29, `connect` prompts the owner's user. A group is also an ordinary WPA2 network, so an old phone joins it
through `WifiManager`. That would end its present Wi-Fi connection, so it declines while it has one.

The radio has no session key, so the credentials cross BLE under an ephemeral X25519 agreement. That excludes a
listener. An active relay can still join the group and disturb a transfer, as a jammer can. Frames stay encrypted
and authenticated by their session.

## The LAN on a battery

Under a multicast lock, each broadcast on the network wakes the CPU. One a second would cost 100 mW by the model,
four times the whole budget. The phone holds the lock for 1.2 s in 45 s, on an alarm that does not itself wake the
CPU, and during continuous scans. A test bounds that share at 5%. A phone that is itself the hotspot has no network
in `ConnectivityManager`, so a broadcast reports it ([review](android-review.md)).

## What failed

| symptom | cause | fix |
| --- | --- | --- |
| With both directions busy, a join did not finish within a test's time limit on any API level. | The request and the offer queued behind a full window of data, which takes 21 s on GATT. | Control segments overtake queued data. |
| None in tests: the fake disconnected at `cancelConnection`. | Inji's design notes report that a GATT server cannot force a disconnection. The client would have kept a fast connection open. | An empty notification ends the stream, and the fake now ignores the call. |

## The fake

It shadows Android's classes, not our own ports, so that the classes which call the platform are the ones under
test. Its faults are seeded, but the apps' threads are real, so a seed does not fix the interleaving. Its clock runs
tens of times faster than real time; timeouts inside a link use the real clock, so load does not trigger them, and
only one test waits for them. It has no suspend, advert collisions or shared Wi-Fi channels.

## Bearers by Android version

Phones find each other over Bluetooth LE, with no pairing and no prompt. The bearers are chosen so that any two
Android versions can connect. A field test measures them on your phones.

| | Android 8 and 9 | Android 10 and later |
| --- | --- | --- |
| Notes and small files | GATT | L2CAP, which is faster; GATT with an older phone, or if L2CAP fails |
| Large files | A Wi-Fi Direct group. While the phone is on a Wi-Fi network, it can own a group but joins none. | A Wi-Fi Direct group |
| Profile that the device plans with | `android`, with the links and groups of `android-slow` | `android` |

- If a group fails, or another app is using Wi-Fi Direct, the transfer continues over Bluetooth.
- Each radio resumes by itself once its switch is on and its permission is granted.
- On a Wi-Fi network, a phone also finds other phones and laptops that run `vikela node`, and prefers that network to
  Bluetooth. It listens in short windows to save energy, and a sleeping phone asks to be woken for one every 2 minutes.
  The network needs no Internet, mobile data can stay on, and it can be the phone's own hotspot.
- A phone whose Bluetooth cannot advertise can call other phones, but two such phones never find each other there.
- Adverts use the Bluetooth company identifier `0xFFFF`, which is assigned to no company.
