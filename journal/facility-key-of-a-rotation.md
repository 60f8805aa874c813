# A facility's key derives from its rotation

**Problem.** The seed was an HMAC of the facility's index and key generation. Two copies of a programme that each
removed a different member both signed generation 1, and each wrapped it for the member that the other had removed.
Two facilities that the copies created at one index also shared their first key. `ForkedKeyTest` found a shared key
with different recipients in 40 of 40 seeded forks.

| Option | Result |
| --- | --- |
| A random seed, wrapped for the programme too | Rejected by argument. A change that is repeated in a restored roster would get another key, so devices would refuse it as a fork. |
| Hash every earlier entry | The same fault: a revocation states its signing time. |
| Hash the facility's id, its previous public key and the recipients' keys | Chosen: 0 of 40. Equal rotations give equal keys, and no version is used, so the rule also holds in a graph of operations. |

The entry carries 16 bytes of that hash (18 in all), from which the programme derives the seed again to add a member or
wrap it for the next generation. An entry without it has the earlier derivation, so no stored key changes. Devices
never derive a seed, so 0.5.0 senders and members need no change: `mixed_fleet --only key_rotation` checks that.

**A second change.** A device can hold entries of both copies, and so two keys of one generation. The keyring lists
them all, and a note is opened with the one that fits. The shared key had hidden this need.

**Cost.** After a fork, a member who has only one copy's rotation cannot open notes for the other's key, which the
shared key let her do. She signs no receipt, so such a note reaches a member who has that key, or expires and is
reported. A 0.5.0 laptop must not change a facility that this release has created or rotated: it would sign the
earlier derivation again.

## The group key has the same fault, and keeps it

Its generation is the number of withdrawals, so two copies that each revoke one handset sign one secret. A handset
that one copy revoked can get it from a device of the other. It can then recognize adverts, but gets no session from
a device that knows the revocation, and revocations cross forks.

A key for each branch was rejected by argument. Devices derive every earlier secret by hashing the latest, and
identify a key by its generation. The branches would stop recognizing each other's current adverts, which carry the
contacts that spread those revocations. Repeating the other copy's revocations, as the manual says, signs a generation
that neither had; a test covers that. A merge must do the same.
