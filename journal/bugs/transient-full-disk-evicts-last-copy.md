# A momentary lack of space evicts a last copy

**Found by** `BurnTest`, on four seeds at 804cb601 (1520, 1955, and with cancellations 1055, 1185). A custodian whose
disk was full for 40 ms deleted a title whose publisher had lost its disk.

**Cause.** Since [the fix for refused notes](full-disk-refuses-incoming-note.md), the first refusal evicted from
custody.

**Fix.** A refusal evicts from custody only once the flash has stayed full for 5 s. The poll for free space, 10 s after
a refusal, repeats the request. With the delay alone added to 804cb601, the four seeds pass.

**Cost.** On a disk that stays full, the note arrives after [about 11 s](full-disk-misses-short-contact.md) in place of 10 s, and the import of a note file
is refused until it is repeated 5 s later. Such a disk still gives up a last copy for a note.

**Test.** `FlashDamageTest.transientLackOfSpaceEvictsNoCopyInCustody`
