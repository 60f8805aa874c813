# A national roster in a handset's heap

## Problem

With a 64 MB heap, a roster of 100,000 entries (18 MB) ran out of memory at start, and so did a 30 MiB
upload. The file was copied several times, and each entry became a dozen objects, among them a
signature cache that only the simulator used. `program init` with 100,000 rows passed ext4's 65,000
hard links, copied the roster for each further device, and had enrolled them all before it wrote one
directory.

## Choices

- `Roster` is an index of primitive maps over a `RosterLog`, which decodes entries on demand from the
  file, the store or a seed. A device's roster is a small overlay on the shared one, so 100,000
  simulated devices do not each copy it, and features see later enrolments with no code of their own.
- A file over 2 MiB is mapped. A mapping can change after its signature was checked, so each entry
  keeps a CRC. An upload is spooled to an unlinked file and imported 500 entries a transaction, under
  the file's one signature.
- A position in a village is the order of joining it. The earlier rank by index changed when someone
  moved, and differed between devices with different rosters.
- Enrolment writes directories to a staging directory, saves the roster, then moves them; the next
  command finishes or discards an interrupted one. I rejected a journal of key seeds: recovery could
  not tell an unwritten directory from one already moved to its handset, and would clone it.

## Results

On a shared 32-core machine, one run each:

| Case | Before | After |
| --- | --- | --- |
| `program init`, 100,000 rows | 43 GB when stopped | 1.2 GB, 42 s, two roster files |
| Start with 100,000 entries, push 175,000 (over 30 MiB), kill, restart, send, list; 64 MB | Out of memory | 17 s with signing (`NodeIT`) |

`program init` of that size runs in a heap of 256 MB and not of 64 MB, where it stops before it enrols
anyone. It runs on the programme's computer, so I did not make it stream.

## A forgotten revocation

A wiped clinic has only the roster of its enrolment. Refusing notes until it catches up would stop a
clinic whose only peer is the sender. Catching up from any one peer is no better, since that peer may
be the stolen handset. So the first peer settles everyone but itself, a second settles the rest, and a
peer that was itself wiped counts only after it has met another. Until then a sender is shown as
unverified. Peers that never heard of the revocation cannot restore it.
