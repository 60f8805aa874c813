# Enrolment by one-time code

`program enroll` made every private key on the laptop, and a district needed 3,000 directories copied by hand.
The replacement must work on an untrusted LAN, with a code short enough to type. The roster is secret: it lists
the workers and yields the key that recognizes their adverts.

## Options

The rejected options were ruled out by reasoning, and were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Authentication | J-PAKE, so 35 secret bits are enough, and one code serves for scanning and typing | Noise with the code as its pre-shared key allows offline guesses, so it needs about 26 symbols instead of 12. |
| Finding the invitation | A public selector in the code | One exchange for each of 3,000 invitations, or a typed id |
| Typing errors | A check symbol over GF(32). It detects every substitution and transposition on the phone. | Without it, an error in the selector reads as "unknown code", or counts against another worker's. |
| Recording use | None: an invitation names the roster version that it replaces, and the roster's one atomic write ends it. | A `used` flag is a second file to commit, with a crash between the two. |
| Counting guesses | The client confirms first, and only a wrong confirmation counts. | Counting connections would lock the code of a phone on a bad Wi-Fi. |
| Limiting guesses | 10 for each code in each run of the server. Guessing at all 3,000 succeeds with probability 9e-7 a run. | A durable count lets one host void every printed card. A rate of 5 a minute gives 4e-3 in a week. |
| The pending key | One for each code, encrypted with the future data key | With one for each phone, a lost answer followed by another code enrols one key under two ids. |
| Other commands | The server locks the programme for one admission, and every command waits for the lock. | The lock used to fail at once, which would make commands fail at random. |

The data key is wrapped for the programme, which a new phone does not know. The server therefore sends the
programme's keys first, and the phone makes its key only then. A wrong code leaves no key behind.

A revocation ends an open invitation. Otherwise a dismissed worker with a replacement code could return.
The cost is that "invite, then revoke the lost phone" needs a second invitation, which both sides say.

## Earlier devices

The first assumption was that contacts are enough. They are when the new device is in range, because its
advert has an unknown index. But adverts have no roster version, so two idle neighbors compared rosters only
every 10 to 60 minutes. A roster change now reopens sessions, and `serve --push` feeds a node on the laptop.
`NodeIT` covers a device that never meets the later one.

## Measurements

One `program serve` process, 3,000 invitations with 30 facilities of three, and 30 clients at a time in one other
JVM, on loopback with discovery by unicast. One run, on a 32-core machine with a load average near 100.

| Step | Result |
| --- | --- |
| `invite`, with a sheet of 4.6 MB | 6.1 s |
| All 3,000 enrolments | 81 s, no failure; the roster is then 521 kB |
| One enrolment among devices 301 to 600 | median 0.40 s, maximum 0.68 s |
| One among the last 300 | median 1.07 s, maximum 2.30 s |
| The slowest, in cold JVMs | 3.1 s |
| `program retention` during the run | 1.4 to 2.8 s; 2.2 s after it |

Each admission reads and writes the whole roster, so the total is quadratic. At about 27 ms an admission,
batching was not worth its code. No real camera, phone or broadcast was tested.

## The handshake

A code has a public selector of 4 symbols, a secret of 7 (35 bits) and a check symbol, in Crockford's base 32.

1. The device sends the selector. Both sides run J-PAKE (Bouncy Castle, 3,072-bit group) on the code and confirm
   the key, the device first. Later frames use AES-256-GCM.
2. The laptop sends the programme's public keys. The device makes its key and saves it
   encrypted, then offers the public key with a signature that is bound to the session.
3. The laptop saves the roster with the new entry, and sends it. The device verifies it and saves it encrypted.

A listener sees the selector and the roster's size, and cannot test guesses. A fake laptop tests one guess each
time a device tries it. A code is locked after 10 wrong attempts in one run of `serve`. A hostile host can
thus delay enrolment, by locking codes or by sending false refusals.
