# A handshake that is safe to overhear, and a wire that can change

## Problem

The handshake of 0.3.0 derived each session's key from the two long-term keys, so one stolen handset
decrypted every recording of its sessions. A hello that claimed roster version 0 got the worker's id,
name and village in plain text. Beacons carried the roster index. Any other protocol version closed
the link, and the reason was discarded.

## The cost of forward secrecy

Noise XX takes three X25519 operations and a key generation at each end, where 0.3.0 took none at a
repeat meeting. Three days of `district` without files (seed 1) have 45,902 sessions. CPU for both
ends of one handshake, best of four runs of 800 on a shared 32-core machine:

| Option | ms | Over those sessions (computed) |
| --- | --- | --- |
| noise-java 0.1.1 as it is | 2.01 | 92 s |
| Bouncy Castle's X25519 behind its `DHState` (a device) | 0.52 | 24 s |
| The same, and both ends share each result (the simulator) | 0.29 | 13 s |

One X25519 took 216 µs in noise-java, 117 µs in the JDK and 95 µs in Bouncy Castle, whose key
generation takes 34 µs. The library has no way to supply a `DHState`, so `NoiseExchange` sets two
private fields by reflection; the jar carries a keep rule for R8. The tests' `SessionProxy` runs the
unmodified library against it.

That simulation took 316 and 323 CPU seconds, and 321 with X25519 replaced by a constant, so the
remaining 4% is below this machine's noise. A run without the shared results took 427 s, far more than
the 11 s that the table predicts; the machine was overloaded, and I did not repeat it. The simulator
keeps real cryptography.

The library's ciphers moved 69 MB/s (AES-GCM) and 315 MB/s (ChaChaPoly), and a new key with 100 bytes
took 10 and 2 µs. So the handshake uses ChaChaPoly, and frames use the platform's AES-GCM under keys
derived from the Noise transport ciphers.

## Group keys

- **The first key** must exist on handsets of 0.3.0 with no new enrolment. The signing key will not
  do: beacons carried its start, and its signatures went out in plain text. The programme's X25519
  public key is in every roster file and was never used or sent, so the key derives from it. The
  roster file is therefore a secret, which its list of names should have made it anyway.
- **One generation for each change of the roster file,** not for each withdrawn handset. A rotation
  hashes down the whole chain, so the chain is short: 65,536.
- **"The newer device dials" was the plan.** It fails when only the older device hears the other, and
  it ties the handshake to the last advert. Now either dials, and a device that gets an offer under
  another generation answers with its own offer. That costs at most one round trip, only while keys
  differ, and the newer device still never names itself first.
- **Two tags in place of one 7-byte MAC.** With one, a foreign advert costs a MAC for each generation,
  and an outdated device cannot tell a member from a stranger. Two bytes under the first key fix both.
  The price is that a withdrawn handset can still tell that a member is near, though not which.
- A replayed offer gets a response, which shows that the device has that generation. Binding offers to
  the current advert would bound this in time; I left it, as the replayer can read nothing.

## Batches

Frames of 32 KiB take 2.7 s at 12 kB/s. `BatchSizer` times each bulk batch and aims the next at 0.5 s,
growing fourfold at most, because a short batch may only have filled a buffer. An urgent note saved
during a 3 MiB transfer, at ten phases of a batch, arrived after 0.08-0.51 s at 12 kB/s and
0.12-0.55 s at 50 kB/s (`SlowLinkTest`). The file had queued 48 and 206 kB in the first four seconds,
which is the rate of the link. A long roster backlog would have blocked notes in the same way, so only
its first 16 KiB precede them.

## Testing a release that does not exist

`core` has no switch that makes it speak a later version. `LaterRelease` is a proxy with both devices'
keys that adds unknown channels, records and fields to all that half of the devices send, under the
burn test's faults and checks. Its first run failed on the listening channel, whose record had no code.

The golden vectors were first committed with an empty vector file and a recording mode that skipped
the comparison. Printing their sizes for this entry showed it.
