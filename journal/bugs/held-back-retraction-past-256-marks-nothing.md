# A retraction behind 256 held-back notes marked nothing

**Found by** a tester, from reading the code.

**How it showed.** A referral arrived while its retraction was held back behind 270 urgent notes, and was shown as valid.

**Cause.** The records that only count an urgent note used up the limit that those of retractions and corrections need.

**Fix.** A record that refers to another note has its own limit, above the number of notes that a device can hold back.

**What stays.** A colleague counts at most 256 waiting notes of one sender.

**Cost.** Heap for each such record.

**Test.** `BacklogLimitTest`.
