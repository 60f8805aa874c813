# Withdrawing one name of a form brought its replaced media back

**Found by** a tester. A directory and its parent were published, a media file was corrected under one, and that name of
the form was withdrawn. Collect got the replaced file, marked "(conflicting versions)". Once the correction was withdrawn
too, the mark went.

**Cause.** A form got media only from [its live names](withdrawn-correction-revives-replaced-media.md).

**Fix.** A correction under a withdrawn or expired name takes the place of the file that it replaced, unless the remaining
name has rolled it back. If it is withdrawn, the form leaves the list, as with one name.

**Cost.** Withdrawing both the name and its correction unlists the form until the file is published again. If other content
was withdrawn or is live under the ended name, that name's media may belong to it. The form then keeps its own, and is marked.

**Test.** `FormVersionsTest.formKeepsTheMediaThatWereCorrectedUnderItsWithdrawnName`,
`withdrawnCorrectionOfAWithdrawnNameUnlistsTheFormUntilTheNextOne`,
`rollbackUnderTheRemainingNameOverridesTheCorrectionOfAWithdrawnName` and
`formTakesNoMediaFromAnotherFormThatReusesItsWithdrawnName`
