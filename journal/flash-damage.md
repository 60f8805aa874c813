# Surviving damaged flash

## Problem

Format 1 assumed that a disk returns what was written. On release 0.3.0, one flipped bit in `store.db` served
"diazepam 1 mg" as "diazepam 9 mg". One bit a tenth of the way into `commit.log` was taken for a torn tail,
and 90 of 100 saved notes vanished. A zeroed sector stopped the node at every contact.

A checksum on each row fixes only the first. The hard case is a row that is not returned: a bit in an index
hides a cursor, so a note is shown twice, and a lost log record exposes the token count from before a debit.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Row checksums, and a fence after any damage | One bit would destroy every carried copy, and reset the streams to the device. |
| Page checksums | Neither the JDBC driver nor Android has SQLite's checksum VFS, and a lost page names no keys. |
| A hash of every key on the heap, to prove absence | It grows with the inbox, and repairs nothing. |
| Rows keyed by a hash, beside the ordered index | Each 2 KB note would dirty a random 16 KiB page. |
| Keys twice, all values once | A sector holds dozens of cursors or token counts, and each needs a repair rule or a fence. |
| **Keys and values of up to 512 bytes twice** | Chosen. One fault can only cost bodies, each by name. |

The decisions that follow from it:

- **A record's second header starts at a sector boundary.** No sector holds both, and recovery resumes at
  boundaries instead of searching bytes.
- **An end marker is written after the sync, and not synced.** Without it, damage to the last commit cannot
  be told from a torn write. Headers carry the synced offset, which covers commits that share a sync.
- **Two key tables, and a digest as the third vote.** A flipped child pointer can expose a freed page whose
  rows have valid checksums, so two copies alone do not say which is right.
- **Salvage reads the file's bytes.** Through SQL, a lost root page would cost every body. The schema page is
  the same in every store, so it is replaced from the new file.
- **CRC-32, not a MAC.** `inspect` has no key, the fault is not an attacker, and `CRC32C` is above API 26.
- **The commit counter is in two sectors.** With one checksummed copy, a bit would still cost a fence.

Values are opaque and the database header has tagged fields, so encryption can be added above the checksums.
A checkpoint, a salvage and a new log copy only live rows into new files, which is what erasing needs.

## Results

`StoreDamageTest` with 3,000 single faults, half of them in an open store:

| rows lost | 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| faults | 1,017 | 1,851 | 101 | 23 | 8 |

A flipped bit never cost more than one. `DeviceDamageTest` passed 10,000 single faults with no fence: 1,007 cost
the text of a received note, 215 an own note, and the rest nothing that was not rebuilt or fetched again. An own
note is lost when one sector holds the end of its text and the start of its sealed form. Of 1,000 trials with 20
faults each, 705 fenced the device, and all passed. `StoreBurnTest` passed 300 seeds.

Each of these removals fails a test: the commit's sync, a chunk file's sync, its directory's sync, the sync
before a chunk is deleted, the sync of new log space, the end marker, and the repair of a torn header.

## What the tests found

- **A discarded commit came back** (burn seed 132). A power loss kept the old end marker and the rest of the next
  record. Recovery stopped at the marker, a second power loss tore the marker, and the record became valid.
  Recovery now searches past the marker.
- **A checkpoint spread damage** (fault 2,107). SQLite rewrote a page with one bad sector, and values outside
  that sector were lost. A checkpoint now runs `quick_check` first if the database is at most 16 MiB.
- An append stopped the device when the log's last sector became unreadable (12 of 6,600 trials).
- After an unknown loss, copies claimed chunks that were gone (4 of 40 trials). Reading that code showed the same
  for a chunk that is lost together with its catalog page.
- Two faults, in the last record and its marker, are a torn write to the store. The counter fenced the device
  and nothing was reported; an old store is now an entry of the damage log.
- The fault model itself missed the removal of the allocation's sync, until it could lose a file's new length.

Still open: repairing the database or log needs free space, so on a full disk it waits for that, and a node
that finds such damage at its start exits. Stores of format 1 are migrated but not salvaged.

## Cost

A replay of `clinic` for 8 days with no files or markets, on 6 cores of a busy machine, before and after
`c29eec0`. All runs have the same commit digest.

| store | runs | written | CPU seconds |
| --- | --- | --- | --- |
| Format 1 | 5 | 6.93 to 7.00 GB | 85 to 127 |
| Format 2 with keys twice and no inline values | 1 | 7.60 GB | 120 |
| Format 2 | 3 | 7.66 to 7.70 GB | 113 to 127 |
| The same with `quick_check` at checkpoints | 2 | 7.72 to 7.75 GB | 82 to 107 |

We had guessed that the second copy of small values would cost 9%. It costs 1%; padding and the second copy of
the keys cost 10%. In five adjacent pairs of runs, CPU time changed by -5% to +8%.

| | 0.3.0 | `c29eec0` |
| --- | --- | --- |
| `StoreBenchmark`, 1 store: commits / bare syncs a second | 5,064 / 5,569 | 4,786 / 6,521 |
| 32 stores on 4 threads | 9,712 / 10,693 | 9,622 / 11,525 |
| `DeviceBenchmark`, 100,000 notes: median send / bare sync | 0.57 / 0.17 ms | 0.97 / 0.25 ms |
| Load in a warm JVM | 0.45 s | 1.00 s |
| CPU of the first four sessions | 10.7 s | 19.5 s |

With 50,000 notes, a read that misses the cache takes 9 µs instead of 6 for a small value and 16 instead of 7
for a body. An absent key takes 0.2 instead of 1.9, since the Bloom filter now grows with the database. A larger
page cache, and turning off `cell_size_check` or `secure_delete`, did not speed up reads beyond the noise.

## Migration

One migrator copies format 1 into a new directory and renames twice. Each feature converts its own tables, and
chunk files are hard-linked. `Release030Test` runs nodes on directories that 0.3.0 wrote, and
`StorePowerLossTest` cuts the power at each file operation of a migration.

## Damage with a second fault

Real nodes on a 300 MB tmpfs, and on directories written by 0.3.0, showed three gaps.

| case | before | after |
| --- | --- | --- |
| A bad bit or sector while another app has filled the disk, 5 trials | 3 starting nodes exited; 2 running ones refused reads and urgent notes | All repair, save and deliver |
| A flipped bit, zeros or deletion in each of 5 small files | 10 of 15 never started again | 15 start with their inbox |
| A zeroed sector in a format 1 database with 301 inbox notes, 8 trials | 7 never started; 1 started empty | 4 lose no note, 3 lose 10, 1 loses 36; all fence |

**Full disk.** Deleting chunk files for room was rejected: the store cannot tell a cached video from a
publisher's only copy, and may have none. A node holds a file of the size that a repair needs, and deletes it
first. That about doubles the space of its rows, so replays do without.

**Small files.** No peer can supply a private key, so it needs a second copy. The copies need no checksum: the
roster is signed, and names the key. An unreadable token is replaced.

**Format 1.** SQLite's scan stops at the first bad page, so the salvage reads leaf pages itself. Of 160 further
seeded trials, all 80 with a bad sector loaded. So did 77 of 80 with ten flipped bits; the other 3 had a receipt
row that no longer decodes, which nothing detects before the load.

An upgrade on a full disk still exits, and changes nothing.
