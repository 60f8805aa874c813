# A title that 0.3.0 renamed was live again under its old name

**Found by** a tester. Release 0.3.0 published one content as `draft.pdf` and then as `dosage.pdf`. After the upgrade it was replaced.
The restarted publisher and a new phone listed it as live under `draft.pdf`.

**Cause.** The later log can be applied first. The replacement then covered the entry for `dosage.pdf`, which was skipped, although
it also ends the title's other names.

**Fix.** A covered entry still removes the earlier listings that it covers.

**Cost.** It [ended a name that 0.4.0 served](upgrade-ends-title-that-0.4.0-kept.md), and missed
[a log that arrives late](old-handset-log-revives-renamed-title.md). Both have their own fixes.

**Test.** `RenamedTitleTest`.
