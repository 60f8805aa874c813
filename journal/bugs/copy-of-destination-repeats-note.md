# An inbox showed a note twice, or a gap for it, after a copy of its device had run

**Found by.** The burn test, once it also cloned a destination: seeds 2092, 2995 and 3198. Scripting them showed the gap.

**Cause.** A copy that starts without the counter, as in a trial of a backup, fences itself. A sender that hears of that
readdresses its later notes, although the original still shows their first forms. The original then fences itself too, and
gets those notes again in a new stream. Only cursors prevented repeats, so it appended them under the same ids. If the first
form's receipt came first, the sender discarded the new form, and its successor released a gap for that position.

**Fix.** A readdressed note whose id an earlier incarnation of this inbox has appended, even if it is deleted, advances the
cursor and gets a receipt, but no entry. The receipt of an earlier form makes a note `delivered`, but its present form
travels on until it has its own. Refusing a second readdressing would also have worked, but would have made such notes
`undeliverable` after two ordinary wipes, and would not have covered senders with 0.4.0.

**Cost.** The first readdressed note after a start reads the inbox's rows, and keeps 8 bytes of heap for each earlier
note. If only the other copy showed the first form, this one now shows the note in place of a gap. A destination with
0.4.0 shows the repeat in place of the gap. A note to a once-fenced device that was sealed again after damage can keep
its copy until it expires. A gap remains if the new form expires on its way, or its sender deletes it.

**Test.** `ReaddressedRepeatTest`, and the three seeds in `BurnTest`.
