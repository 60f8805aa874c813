# A note names its sender by a stamp

**Problem.** A note named its sender's roster version. Two laptops' edits can share a version, and each member showed the one that it had
first. After both reached the sender, her notes showed only one of them. A name that became void changed no entry of `GET /v1/changes`.

| Option | Equal on all members | A stored note keeps its name | Both edits show |
| --- | --- | --- | --- |
| The entry that arrived first, as before | No | Yes | No |
| The entry with the higher id | Yes | No | No |
| The merge of all entries up to the version | Yes | No: a late edit at a lower version renames it | Yes |
| The name and village in each note | Yes | Yes, but also a thief's false name, for about 25 bytes | Yes |
| **The version, and 16 bits of the hash of each** | Yes | Yes | Yes |

The hashes select among the valid entries (`NameStamps`). A sender who was never edited omits them, and any other pays 5 to 7 bytes a note.
Two of her names collide once in 65,536, and all members then show the later one.

`StandingWatcher` now includes a digest of a sender's names, so any edit of them lists her notes in the feed again. That is more than needed
for an ordinary edit, which renames no stored note, but a reader must accept repeats anyway.

**Tests.** `ForkedRosterTest.membersThatGotConcurrentEditsInEitherOrderShowTheSendersOwnName`, and
`DelegationTest.changeFeedListsANoteWhoseSendersNameBecomesVoid`.
