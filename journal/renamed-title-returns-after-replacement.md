# A title that 0.3.0 renamed was live again under its old name

**Found by** a tester. Release 0.3.0 published one content as `draft.pdf` and then as `dosage.pdf`. After the upgrade it was replaced.
The restarted publisher and a new phone listed it as live under `draft.pdf`.

**Cause.** The later log can be applied first. The replacement then covered the entry for `dosage.pdf`, which was skipped, although
it also ends the title's other names.

**Fix.** A covered entry still removes the earlier listings that it covers.

**Cost.** None. If the two names are in different logs of 0.3.0, after a restore, and the earlier log arrives last, the old name
is live until the device restarts.

**Test.** `RenamedTitleTest`.
