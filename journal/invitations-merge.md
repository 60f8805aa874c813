# Invitations are facts that merge

**Problem.** `invitations.json` held conclusions, and a restore replaced them. Two files in the state directory patched some cases, with
revisions from the clock and rules about which directory had written them. After a dozen fixes, a restore still lost later invitations,
reopened cancelled codes on another machine and could bring back an old correction. Two laptops shared nothing.

**Design.** `InvitationSet` has a record for each code and the set of cancelled codes. A record counts the changes of each field, with one field for each
facility. A merge takes the higher count, and of equal ones the value that grants less. Copies are in `roster.bin`, in the state directory and on
each device that was pushed to. All have one format, encrypted for the laptop's key. `invitations.json` is read once and deleted.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How a device holds them | One opaque copy for each key, on the devices pushed to | Roster entries: every handset would store every code, and each renewal again |
| Only cancellations as entries | No | Any device would restore them, but a second mechanism would carry corrections and later codes, and a team's entries would be national |
| Order of corrections | Counts for each field | The clock: a wrong date decides. Parents, as in the roster: a weekly renewal of 100,000 codes would grow the set for ever. |
| Two codes for one id | One is in force, and a cancellation ends both | Both: a correction would reach only one card |
| Two laptops push at once | The device compares a digest, and the loser merges again | The last write: it loses a cancellation until that laptop's next push |
| A team's invitations at headquarters | Not shared | A stolen laptop's codes would work at headquarters |

## What cannot be known

Take two histories: a laptop cancels a code after its backup, or does not. It dies before a push. The restored files are equal in both, so no
rule can keep the code in one and refuse it in the other. The default refuses in both: a code is confirmed only on the machine that issued it, through the
copy on a device that was not restored since, or by `invitations --confirm`. The state directory and the devices hold only confirmed codes, so no flag is stored, and
a restored laptop cannot confirm its own codes by pushing twice.

Renewing all codes after a restore was rejected, since it voids cards that are already in the villages.

A device's copy is as recent as the last push to it. A cancellation after that is lost, as an unpushed revocation is.

**Tests.** `InvitationSetTest` (300 histories of forks, restores and merges), `InvitationRestoreTest` (real servers and a node) and `InviteCommandTest`.
