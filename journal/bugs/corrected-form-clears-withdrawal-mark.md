# A corrected form unmarked the submissions of the withdrawn one

A tester withdrew a form and published other content with its id and version. Old submissions lost `form_withdrawal`.

**Cause.** A submission names only an id and a version, and a live form with those counts as a reinstatement.

**Fix.** Publishing refuses other content under a used version, also if that was withdrawn. A publisher that has never
heard of the withdrawn form can still reuse its version, so only a reinstatement of the same file now removes the mark.

**Cost.** Nothing tells which of two files a submission came from, so those of the live one are marked too, until it
gets a new version. Collect is then told to get the blank form again.

**Test.** `FormVersionsTest.otherContentUnderAUsedVersionIsRefused`,
`submissionStaysMarkedIfAnUninformedPublisherReusesItsVersion` and `submissionOfAReinstatedFormIsNotMarked`.
