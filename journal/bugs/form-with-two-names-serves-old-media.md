# A form with two names kept its old media

A tester published a directory and its parent, and then corrected a media file in the first. Collect got the uncorrected
file, with no mark.

**Cause.** The form list took the first listing of a form's content, with that name's media.

**Fix.** `FormListings` passes over a listing that has a media file which another listing has replaced. If the remaining
ones differ in a media file, the form is marked "(conflicting versions)".

**Cost.** None.

**Test.** `FormVersionsTest.formWithTwoNamesGetsTheMediaThatWereCorrectedUnderEither` and
`formWhoseNamesHaveUnrelatedMediaIsFlagged`
