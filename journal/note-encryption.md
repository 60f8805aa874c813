# Note encryption

## The key schedule is ours

Notes use HPKE in auth mode, and a device must be deterministic given its entropy source. Bouncy Castle
1.87 accepts an ephemeral key in base mode only, and the methods of its `KEM` class are package-private.

| Option | Outcome |
| --- | --- |
| Bouncy Castle with its own randomness | Frames differ between runs, so equal seeds could not be checked byte for byte |
| Base mode and a signature | 64 more bytes in each of some 40 transfers of a note |
| **RFC 9180's schedule on library X25519, HMAC and AES-GCM** | 86 lines; `NoteCipherTest` opens a note and exports its secret with Bouncy Castle |

## One context for a stream

With a context for each note, key agreement was 15% of the CPU samples of a `clinic` run, and the 32-byte
key was over a third of a transfer's control bytes. HPKE contexts are meant for many messages, so a
stream now keeps one for up to 128 notes or 30 days. [Control bytes](control-bytes.md) gives the gain.

The risk is a repeated nonce. The nonce is the sequence, which a failed commit or a restored disk does
repeat. So a context is never stored: both events discard the heap, and the next note gets a new key.
The price is that carriers can link a stream's notes by key, which the header already told them.

## The receipt is exported, not enclosed

The secret comes from HPKE's exporter instead of travelling in the ciphertext, which saves 16 bytes.
Secret and digest have 96 bits. They had 128 until the id's first 32 bits became the key's tag and the
sequence. Those bits are hashed with the secret, so a search for one note's receipt helps with almost no
other.
