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

## How a register is read

- An absent column changes nothing. Of a workbook, the only sheet or the one named `register` is read. A merged cell
  counts in each row that it covers, and an id with a format such as `000` or `"CHW-"#` is read as it is shown.
- A failed formula, or one that no spreadsheet program has calculated, is an error. So is a row that ends before a `facility` or `publisher` cell that has a value in the roster.
- `sync`, `invite`, `enroll` and `init` list every bad row with its line, and then change nothing.
- A new row gets an invitation, or a data directory with `--directories`. An open invitation keeps
  its code and expiry when its row changes, but gets a new code if it gains the right to publish. An expired one is renewed unless its id has a working handset.
- A device that the register lacks is only listed. `--revoke-missing=joy,juma` revokes those that it names, or cancels their invitations,
  and `--retire-missing=amina` retires returned handsets. Either stays excluded until `invite --replace`.

Ids are text: `7` and `007` are different devices. Where a spreadsheet may have respelled something, the command stops and changes nothing:

| The register | If they are the same | If they differ |
| --- | --- | --- |
| Lacks a device, and has a new id. Or you revoke or retire only some of the missing devices. | Write the former id as text | Name each missing device in `--revoke-missing`, `--retire-missing` or `--keep-missing` |
| Has a new id with the number of an unlisted device, even a revoked one: `7` beside `007`, or beside `CHW-7` with the same name or none. `invite` and `enroll` check this too. | Write the former id as text | Give the new id to `invite` as an argument |
| Moves every device out of a village, and one into a new village | `vikela program rename-village program OLD NEW` keeps its alerts, assignments, facilities and invitations | Move one device with `edit` first |
| Moves every member out of a facility, and one into a new facility | Write the former id as text | `facility create` first |
