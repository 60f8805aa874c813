# An unopened urgent referral never became overdue

**Found by** a tester's load record, on real nodes with a hub.

**How it showed.** The note was `confirmed`, with no status and no warning after a day, although no member had opened it.

**Cause.** A sender expects a status only after a receipt that names its holder, as release 0.5.0 sends neither. A second receipt
that overtook the first gave her a first receipt with no holder.

**Fix.** That first receipt has the holders of the second. **Cost.** None on the wire.

**Test.** `ReceiptEvidenceTest`.
