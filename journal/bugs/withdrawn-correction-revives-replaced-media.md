# Withdrawing a correction brought a form's replaced media back

A tester published a form under two names, corrected a media file under one, and withdrew the correction. Collect got the
replaced file, with no mark. Withdrawing the corrected name of the form did the same.

**Cause.** `FormListings` saw replacements only under names that could still be assembled.

**Fix.** It reads every listing of the form. If a required file's correction is withdrawn under a live name, the form leaves
the list, as with one name. If the correction is under a withdrawn or incomplete name, the remaining name keeps its own
media, which are still published, and is marked "(conflicting versions)".

**Cost.** The form is unlisted until the file is published again, or the name with the withdrawn correction is withdrawn too.

**Test.** `FormVersionsTest.withdrawnCorrectionUnlistsAFormWithTwoNamesUntilTheNextOne` and
`formIsFlaggedIfOnlyItsWithdrawnNameHasTheCorrectedMedia`
