# Labels of replaced forms, for every member

**Problem.** A replaced form's file is deleted everywhere, and only the devices that had it archive it. A nurse who joined later, was
wiped or was absent saw "answer: 1" where her colleague saw "Malaria test: Positive".

**Options.** Only the last was built; the others were rejected on argument.

| Option | Why not |
| --- | --- |
| Put the labels in each note | It enlarges every referral on every carrier, and serves no stored note. |
| Keep replaced forms as titles | Any device would carry them, with custody, for a need that only a facility has. |
| Copy the whole archive | It only grows, and most of it labels no stored note. |
| Let the reader ask when she opens the note | Her colleague is then at home. |
| A member feed of the versions that stored notes use | Chosen. |

**How.** `core` reads the form id and version of each submission that it appends, and counts the stored notes of each version. A member offers
a version once she has both a note and the archived form. The receiver checks its SHA-256, and the catalog still decides which file labels a submission.

**Order and space.** The feed follows entries and replies, and is never urgent. A form travels in parts of 32 KiB, since an archived one may
have 1 MiB: whole, it would delay an urgent note and never cross a short contact. Copied forms take at most 8 MiB. Those that no stored note uses are
evicted when another needs the room; if all are used, it is skipped, since a feed that waited would send it again in every session.

**Parsing in `core`.** The first plan was a thread in `runtime`, like the search indexer. It would have left a window in which an edit is shown and its original
is valid, and would have been outside the burn test. The platform's SAX parser reads bytes in memory, so `core` stays deterministic. The migration
leaves the stored notes as a backlog, which the device reads in steps of 64.

**Not solved.** The labels of choices from a media file are not copied. A member who has a replaced form as a whole, outdated file offers it once she
has opened a submission of it, or has its successor.
