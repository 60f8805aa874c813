# A delivered note was lost, and its sender was not warned

**Found by** the outside check, which lost 117 confirmed notes in one run, and by testers on real nodes.

**How it showed.** Both members who had a note were wiped or removed, and the sender kept `confirmed`. A note over ten days old
and a note to one device never warned. A clinic that was restored from before a retraction showed the referral as valid, while
its sender saw "Retracted" and could not retract it again.

**Cause.** A receipt counted as permanent proof. A second receipt named no disk, so `LossWarnings` skipped confirmed notes, and
both checkers excused their loss.

**Fix.** A second receipt names both disks, and each receipt lists the sender's earlier notes that its disk has
([the design](../receipt-coverage.md)). A note warns when no surviving disk is known to have it. A retraction that may be lost is
`undeliverable`, and can be repeated. The checkers require the warning.

**Cost.** 3 bytes for a facility's first receipt and about 10 for a second, 2 more for each run of missing notes, and 10 for each
stream from before a fence. Earlier releases skip these fields. A member and a sender each keep one row for each stream.

**Tests.** `SurvivingHolderTest`, `LossWarningPropertyTest`, the facility burn test, and `find_missing_loss_warnings`.
