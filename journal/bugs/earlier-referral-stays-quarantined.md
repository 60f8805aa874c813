# A referral from before a revocation stays quarantined on one member

- **Found:** by a tester. The member had it from a carrier, or from a colleague who still ran 0.4.0.
- **Cause:** [The exemption](copy-quarantines-note-from-before-revocation.md) counts only in a member's first copy.
  The colleague also offers the entry only once, perhaps before she knows of the revocation.
- **Failed attempt:** Members merged the exemption from any summary, and appended a quarantined note again. That
  [gave an app a referral twice](exemption-repeats-note.md), which is worse, so it was undone.
- **Open:** The note is readable, and a person must accept it. A fix needs a stored record that the entry was never a message.
- **Test:** `QuarantineExemptionTest.colleagueEndsTheQuarantineOfACarriersCopy` is expected to fail.
