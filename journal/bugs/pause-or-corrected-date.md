# A pause or a corrected date, and the clock of a full device

## A wall clock that gains on the boot clock

A virtual machine was paused for 48 h. Its unsent urgent note was then 6 s old and not `overdue`, while its recipient
saw two days. [An earlier fix](date-correction-ages-carried-notes.md) had made such a step add nothing, because
correcting a date by 30 days had aged every carried note.

The two look the same wherever the boot clock can stop. A threshold on the size of the step was rejected: a long pause
needs the warning most. So the estimate counts the step again, and is marked uncertain. The lower bound is unchanged,
so nothing expires early. Phones and physical x86 machines know that their clock never stops, and add nothing.

The cost: correcting a virtual machine's date forward makes its pending urgent notes `overdue`. The earlier fix's
promise now holds only for those other devices (`AgeTest.dateCorrectionOfARunningPhoneDoesNotAgeItsNotes`).
An estimate is no longer stated as a fact: `late` needs the lower bound, and `possibly_late` follows the estimate.

## The clock on a full disk

With no space, a device did not commit its clock, and a reboot lost all the time since its last commit.

| Option | Outcome |
| --- | --- |
| Commit from the log's reserve | Each save takes two sectors, so the reserve is gone within a day. Not built. |
| Save the whole checkpoint in the commit counter | The next reboot would forget the outages of earlier ones, which only a commit stores. Not built. |
| **Save only the advance since the last commit there** | The outages still follow from that commit's wall clock. |

The counter's sectors are already allocated. The record took its 8 bytes from the list of the last commit's notes, which
now names six instead of seven. It is written at most every five minutes, and only with under 1 MiB free. After two
days of 20 h each with failing commits, the lower bound is within 70 minutes of the uptime
(`AgeTest.eachRebootLosesAtMostThirtyMinutesWhateverTheFreeSpace`).
