# A restored member whose witnesses were lost never fenced

**Found by** the fix of [the same fault of one device](restored-device-without-witness-never-fences.md), which left it open.

**How it showed.** A member was restored with her counter, and the carriers that had met her since were wiped. The notes that only she had were gone, and read "Delivered" with no warning.

**Cause.** A facility's header named the last receipted note, but not who had it, so no member could tell that she had lost it.

**Fix.** The sender keeps, for each member, the last note whose receipt named her disk. Each header states two of those, in turn.
A member who is named and lacks that note, or is named with a higher incarnation, fences herself, also if a colleague gave her the header. Her notice then warns every sender.

The last note alone is not enough. A note that was sealed before the lost one's receipt returned can reach the restored disk, and its receipt would replace the evidence.
So the sender also keeps up to three earlier notes, each until that member receipts a header that states it.
Keeping one, and dropping it once a later receipt covered it, failed 6 of 600 seeds; keeping it anyway failed 1 of 200. Those seven and 70 others now pass.

| Option | Verdict |
| --- | --- |
| A commit proof in each receipt, returned in headers | Unforgeable, but about 20 bytes each way, and a later proof replaces an earlier one just the same. |
| A count of the member's notes | Merged ranges and reused sequences make it inexact, and a false fence drops carried notes. |
| The sender compares coverages, and only warns | Coverage cannot tell a lost note from one whose photo is late, and other senders stay unwarned. |
| **The holder's index, incarnation and position** | Exact. A holder is unsigned, so a carrier that lies can cause a fence, as it can already drop the copies. |

**What stays.** The loss is found only once a sender of a lost note writes to the facility again. With only four positions for each member, a lost note
in a longer batch can be missed if a later one is delivered again; `RestoredMemberTest` has that as a known issue.

**Cost.** By the encoding, 5 to 7 bytes for each of at most two members in a header, and about 8 more for a note from before the sender's last start. Receipts are unchanged. Earlier releases skip the field.

**Tests.** `RestoredMemberTest`, of whose first 23 cases 11 fail without the field, and `SurvivingHolderTest`.
