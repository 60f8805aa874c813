# A colleague's gap never replaced an `elsewhere` entry

**Found by.** A tester.

**Symptom.** Note 1 expired. One member showed its gap and note 2. Another got note 3 first, and kept `elsewhere` for
note 1 for good, so her webhook never got the gap.

**Cause.** A gap was copied only with the note that released it, and only into positions that the cursor had not passed.

**Fix.** `FacilityGaps` appends an offered gap, marked `out_of_order`, for each passed position with no note,
cancellation or earlier gap, and the `elsewhere` entry leaves the list. A gap for a position that is not passed yet is
stored until it is, since the feed offers it once. Such a gap is not copied with the note after it, which would make a
third member release gaps for live notes. `vikela check` now accepts a gap in a position that has had only `elsewhere`,
and still requires the expiry.

**Cost.** One row for each facility stream with a gap.

**Test.** `SkippedNoteEntryTest.colleaguesGapReplacesAnElsewhereEntryOnce`,
`gapThatReplacedAnElsewhereEntryReachesAThirdMember`, and `FacilityCheckTest`.
