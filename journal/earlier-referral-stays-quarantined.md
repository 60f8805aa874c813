# A referral from before a revocation stayed quarantined on one member

- **Found:** by a tester. The member had it from a carrier, or from a colleague who still ran 0.4.0.
- **Cause:** [The exemption](copy-quarantines-note-from-before-revocation.md) counted only in a member's first copy.
  The colleague also offered the entry only once, perhaps before she knew of the revocation.
- **Fix:** `QuarantineExemptions` merges it from any summary, and appends a quarantined note again, as an acceptance does.
  A member offers her entry again when a colleague's is quarantined, and once after an upgrade.
- **Failed attempt:** The earlier entry was first shown as damaged, because its successor had no acceptance.
- **Cost:** One scan of a member's inbox, at her first boot with spare flash. Her own index in the table of
  checkpoints records it. The protocol is unchanged.
- **Test:** `QuarantineExemptionTest`. The facility burn test accepts no entry, so its checker counted a quarantined entry
  and its successor as a repeat. It now recognizes that one pair, and still fails two messages for one note.
