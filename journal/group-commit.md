# Commits that share a sync

## Problem

A replay of `district` made 2.26 million commits, and each cost 45 µs or more of the disk's one queue. A
trace of every 19th device for 10.5 days at `7f5d112`, scaled to the whole run, gives their causes:

| step | commits | mean payload | transmits |
| --- | --- | --- | --- |
| Village: frames of a note exchange | 760,000 | 50 KB | yes |
| Village: an app sends a note or requests a title | 440,000 | 7 KB | 11% do |
| Village: chunks arrive | 490,000 | 20 KB | 27% do |
| Village: a timer | 165,000 | 0.6 KB | no |
| Village: the end of a send | 50,000 | 1 KB | yes |
| Market | 330,000 | 18 KB | mostly |

Relayed note bodies are 40 of the 57 GB, and chunks 10 GB. In villages, 31% of the commits are followed by
another before their device transmits anything.

## Design

At `--speed max` a host writes each commit to the log, and syncs when a step returns any command but a
wake schedule, when an API call or query ends, and at what may be the device's last step. The device code
and virtual time are unchanged, so results are too. A node and a paced run sync as before.

The reply to a silent step leaves before the sync. Four things could have let a power loss show that:

| what | remedy |
| --- | --- |
| The history would record a commit that the disk lost. | Its records are held back until the sync. |
| The commit counter would pass the store, and fence the device. | Its writes are held back too. |
| The counter would then lag after a kill, and hide a rollback that comes before the next boot. | Opening the storage raises it to the store's commit number. This also closes the same gap after a power loss. |
| The replayer's checkpoint would be past a scenario row whose commit was lost. | The replayer applies the host's rule to each reply, and keeps unsynced rows in its checkpoint. A row's sequence number makes repeating it safe. |

Two alternatives were rejected on paper. A background sync of idle devices needs as many syncs, and a
barrier before each checkpoint. Sending a device's solitary steps in one request is impossible, because each
step's battery reading depends on the schedule that the previous one set.

## Checks

`tiny` for 90 days ran on ext4 in a loop device. Seven times all processes were killed, and the run resumed
from a copy of the image, which lacks the page cache. Two of those losses changed logs, of 10 and 11 of the
24 devices. All 14,492 notes were saved, no device fenced itself, and `check` found no violation.

[Replay speed](replay-speed.md) has the gain.
