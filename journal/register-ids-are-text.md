# Ids are text, and a person decides what is ambiguous

**Problem.** Spreadsheets turn `007` into `7`, and formats turn `7` into `CHW-007`. `sync --revoke-missing` then revoked a
working phone for good, unless a matcher recognized the pair by its number, its raw cell and the first three letters of
its names. Ten fixes had tuned that matcher, and two cases still failed. `sync` also inferred a village's rename from
its devices' rows.

| Option | Result |
| --- | --- |
| Keep tuning the matcher | Of 30 ordered pairs of six ids, it let 25 through, with some name and option. Ten of those pairs share no number, and no matcher can relate them. |
| Compare text, and nothing else | Rejected by argument: a CSV file that has lost its zeros would invite every worker again. |
| Compare text, revoke only named ids, and stop wherever one thing ends and another starts | Chosen: 0 of 30, in `AmbiguousRegisterTest`. |

The rule needs no model of formats. Any respelling of a working device leaves its id without a row, beside a new one.
The same rule covers a village or a facility that loses everybody to a new one, and `rename-village` states a rename.
Cells are read as before, so a register that 0.5.0 has synchronized still changes nothing.

**A wrong guess** was that this rule replaces every comparison. A revoked worker needs no row, and `invite` takes partial
files, so neither leaves anything missing. `SimilarIds` therefore refuses a new row with an unlisted device's numbers, if the
ids differ only in zeros or the names are equal. It can only refuse. It misses a row whose prefix and name both changed,
which is then invited, and listed as such.

**Cost.** A month with both leavers and joiners needs the leavers' ids on the command line; the refusal prints them.
A device with no row, such as a relay, needs `--keep-missing` whenever somebody joins.

A new facility is in the village of its earliest invited member. That is computed at each save, and replaces three rules
that tracked which member was first.
