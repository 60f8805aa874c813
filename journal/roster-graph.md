# The roster is a graph of signed entries

**Problem.** The roster was one log, numbered by version. A second or restored laptop signed other entries under the same
versions and indexes. A device kept the first of each, so a worker's referrals never arrived, or went to another worker.
Guards on the laptop each closed one path, and a page of the manual listed the rest. In a model of 20,000 forked
histories the log failed 18,785, and a graph none.

**Design.** An entry is still the whole state of one index. It names the entries at that index which it supersedes, and the
state is a function of the set (`MemberHistory`, `EntryGraph`). An entry changes a value if a parent has another, so
concurrent edits merge field by field, with no operation types. `RosterGraphPropertyTest` states the invariants.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Parents | Those at the same index | The heads of the whole graph: a district's share, or a note file's few entries, would lack ancestors. A first enrolment now has no parents, and the bytes of 0.5.0. |
| Sync | Versions above the peer's at once; range digests if the sums still differ | Heads and ancestors: the stores of 0.5.0 mix two branches, with no parents. A vector of laptops: a restore forks one laptop's own counter. |
| Indexes | A run from a random start, never stored | Consecutive, with a check for copies: a disk image defeats it, and then collides for certain. Random for each device: two batches of 1,000 collide with 38%, and two runs with 0.1%. |
| Facilities and villages | The hash of the name | Random: two laptops that create one would disagree. The id alone, my first version: two villages' "post" silently became one facility. |
| A shared index | It goes out of use. A push signs both handsets' keys at new indexes, and they continue with their stores. | One keeps it: stored notes name their sender by index, so they would change their worker, and replies with them. Enrolling both again, my first version: it needs a visit to each phone. Rewriting the store: `OwnIndexes` lets old rows keep the former index instead. |
| Two replacements | The one at the higher version stays, and takes a new incarnation | Both valid: they have one incarnation, and so share streams. The later date, my first version: no verdict may depend on a laptop's clock. |
| A revocation beside a replacement | The new handset works; a conflict | The revocation wins: headquarters revokes a stolen phone while the team replaces it, which is the usual order, and her referrals would be quarantined. |
| A delegated entry's version | Above its index's, using up none | One more than all: 0.5.0 cannot verify it, and would wait at the gap for ever |
| A delegation's cut | The ids of the kept entries | Its heads: needs a chain for each signer, and every entry of it. A version: a thief chooses his. |
| A team's facility keys | The laptop is one more recipient | Only headquarters: a nurse's new phone would lack the key for days |
| 0.5.0 and other laptops' entries | `program countersign` signs their state again | At every merge: it doubles the roster for good, and two laptops would countersign each other |

## What a version means now

It is a depth: above that of each entry at the index which the signer had. `findMemberAt` gives the latest entry up to a
version. A note adds [hashes of its sender's name and village](sender-name-stamps.md). `wasMemberSince` counts every entry that none up to the
version supersedes, so a member whom another laptop added at a lower version counts. A note names its key's generation, and a
member tries each key of it. The entry that merges two rotations wraps both keys under the new one.

The group key's generation is the count of withdrawn keys, which no further entry lowers. It follows all of a session's entries.

## Numbers

A session between 2,000 shared entries (`RosterSyncTest`) costs, beyond one of equal sets: 1.3 kB for one new entry on each side,
0.9 kB for one delegated entry, and 175 bytes an entry for 600. Equal sets cost 9 bytes in each hello, and no message.

Real nodes, one run each on a busy machine, before and after. "Before" also lacks that day's other changes, which add 1.4 MB to any heap,
so the heap is given above that of a node with two entries.

| | 3,000 rows | 100,000 rows |
| --- | --- | --- |
| Restart, CPU seconds | 3.0, 2.9 | 4.4, 2.8 |
| Heap with the roster in its file, MB | 0.7, 0.6 | 13.2, 13.0 |
| Heap with it in the store after a push, MB | 1.5, 1.5 | 16.1, 17.3 |
| The same after a catch-up and a restart, MB | 1.2, 1.5 | 10.9, 16.6 |
| `revoke`, CPU seconds | 4.4, 2.9 | 7.5, 5.2 |
| `push` of that, CPU seconds | 3.7, 2.8 | 6.2, 4.1 |
| One more `invite`, CPU seconds | 4.5, 5.0 | 10.8, 7.3 |

### One more change at 100,000 workers

Each command parsed the roster three times, copied 1,400 bytes to read each entry's length, and decoded every entry again to compare ids,
list facilities, and find former publishers and village names. Medians of three alternating runs on an idle 32-core AMD EPYC, with 1,334 villages and no facility:

| Seconds: wall, CPU | Before | After | After, with the first compiler only |
| --- | --- | --- | --- |
| `revoke` | 2.3, 5.4 | 1.4, 2.6 | 2.0, 2.5 |
| `push` of that | 2.0, 4.3 | 1.7, 2.6 | 2.0, 2.4 |
| `invite` | 3.3, 7.9 | 1.5, 2.8 | Not run |

The changes were timed only together. The first compiler alone looked better in CPU time on a busy machine, which was the wrong measure.
Most of what remains is the JVM's start and one parse. With 100,000 open invitations, one more takes 7.2 s (9.3 before; one run, with `--sheet`), since every open one is redeemed on trial.

## Wrong guesses

- I closed every session that had merged entries, as after a long backlog. That cut off notes in flight. It now closes only if a note was refused.
- A first settings entry counted as a change of every field, so a new hub undid a concurrent retention.
- An entry whose parent was void superseded all lower versions, and a facility's members lost a concurrent key. The property test found it.
- A revocation at a handset's former index left it working at the new one until the next push. The property test found it; an end now follows the key.
- Any facility entry that omitted a member counted as her removal, so a concurrent one raised a false loss warning. Only a child of an entry that lists her does.
- A void facility entry was simply dropped. Workers had sealed notes for its key, and the next key reused its generation, so their later notes stayed unread too. The next valid key now opens the void ones, and exceeds them.
- Likewise a sender kept addressing a void replacement, since a generation had never fallen before.
- After `keep`, a reply to the other worker's referral reached the kept one. An outside test found it.

## Not solved

- After a collision, both handsets pause until a push reaches them, and cannot retract or correct their earlier notes.
- A block has 16,384 indexes, so two copies of one team's directory collide 128 times as often as two of headquarters'.
- A modified laptop can withhold a facility key from the programme. Notes for it then wait until they expire, and hold back their successors.
- A void entry is stored and relayed, so a revoked laptop with one working handset can grow the roster.
- Invitations are not entries. They [merge by themselves](invitations-merge.md).

## Conflicts

Changes to different fields, members or hubs all apply. A removal from a facility or of the right to publish wins, and so does the longer retention.
Of two names or villages, all devices choose the same. No laptop's date decides anything. A stored note keeps its sender's name.

The rest shows in `program push`, `list` and `conflicts`, in `status` and in `fleet`:

| Two laptops | Until you decide | What to do |
| --- | --- | --- |
| Enrolled one id, with one name | Both handsets send, and one gets the notes | `program keep DIR ID` lists them; `--number` retires the other. A handset's `status --json` has its `roster_index`. |
| Enrolled one id with two names, or one facility's id in two villages | Both handsets send, and notes to the id are refused | `keep` one, and enrol the other under a new id. A reply to the other's earlier notes is refused. |
| Enrolled ids that differ only in case | Each id gets its own notes | `retire` one, or `keep` either to accept both |
| Created one facility, with no member in common | The members of both get its notes | `facility remove` any who belong elsewhere, and `keep` |
| Each replaced one handset | One new handset stops, and reports its waiting notes undeliverable | `keep`, or `enroll --replace` if the worker has the stopped one |
| Revoked or retired a handset, and replaced it | The new handset works. The `push` that reveals this exits with 1. | `revoke` again, or `keep` |
| Changed one facility | A new member may lack the key, and a removed one have it | `push`, which signs a new key that opens the earlier ones |
| Each removed some of a facility's members | Its notes expire if none is left | `facility add` |
| Gave two devices one number | Both handsets pause, and report their waiting notes undeliverable | `push`, which gives each a new number. They resume when that reaches them, with their notes and facilities, but cannot retract or correct earlier notes. A facility starts again, as if it had been closed. |
| Withdrew a handset, on a laptop whose change is void | The handset counts as working, but stays silent if it was told | `revoke`, `enroll --replace` or `keep` |

Laptops of release 0.5.0 always chose the same numbers, so `merge` forked copies before you upgrade the devices. Now they are random: two commands that each enrol 100 devices while apart
collide once in 10,000 times. Two copies of one team's directory collide once in 80, so never use both.
