# Giving each machine its part of a national scenario

`nation` has 9 million notes. Copying its tables to 1,000 machines with one core and 4 GB each is
wasteful, and a machine needs about a thousandth of the rows.

## Options

- **Seed each village separately and generate only the local ones.** Not built. Markets draw
  visitors from neighboring groups, absences suppress contacts, and an encounter can chain through
  devices of other villages. A local generator would need a boundary region that is provably large
  enough, and would not help scenarios stored as CSV.
- **Generate everything and keep a slice.** Chosen. Tables are streams behind one interface, for
  files and for the generator. Notes are filtered as they pass, which also gives their global row
  indexes. Contacts are held once, and union-find selects the encounters with a local device.

The cost is start-up time that grows with the whole network. These are single runs for one village,
with one active processor on a shared machine:

| Scenario | Heap limit | Open and slice | Kept | Oracle for the slice's notes |
| --- | --- | --- | --- | --- |
| `nation`, 4 days | 300 MB | 5.6 s | 1,455 contacts, 3,776 notes | 3.1 s |
| `nation`, 14 days | 700 MB | 14.1 s | 4,502 contacts, 11,704 notes | 12.3 s |

That is paid once per run, so the simpler design stays.

## Reproducibility

Machines must generate identical rows, so the generator uses `java.util.Random` and `StrictMath`,
whose results are specified. Each table has its own random stream. With a single stream, removing
files or adding faults would redraw whatever is generated later. That would hide small effects: two
draws of the `district` model, by two implementations of it, have 182,062 and 183,844
contacts and oracle 24 h shares of 62.3% and 63.8%.

The `waypoint` model tests whether policies depend on habits. It has none, yet is about as well
connected: 145,755 contacts and an oracle share of 61.8% on `district` seed 1.
