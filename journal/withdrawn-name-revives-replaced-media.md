# Withdrawing one name of a form brings its replaced media back (open)

**Found by** a tester. A directory and its parent were published, a media file was corrected under one, and that name of
the form was withdrawn. Collect got the replaced file, marked "(conflicting versions)". Once the correction was withdrawn
too, the mark went.

**Cause.** A form gets media only from [its live names](withdrawn-correction-revives-replaced-media.md).

**Fix.** The mark now stays after the correction's withdrawal. An attempt to serve the withdrawn name's correction was
undone, since a tester found three worse results:

- A form that was published again in another directory got the withdrawn directory's media, unmarked.
- Withdrawing a duplicate and its edited media unlisted the remaining form.
- Of two withdrawn names with different corrections, the first won, unmarked.

The form list knows no order between the listings of two names, so it cannot tell a forgotten copy of the old media from one
that was published again on purpose.

**Cost.** The remaining name serves its own media, marked. Publishing them again does not clear the mark. Other content
under the remaining name does, and so do the old media under the withdrawn name. If both names had the correction, a
rollback under the remaining name serves the right media, but adds the mark.

**Test.** `FormVersionsTest.formIsFlaggedIfOnlyItsWithdrawnNameHasTheCorrectedMedia` and
`formKeepsItsOwnMediaAndIsFlaggedIfItsWithdrawnNamesHaveDifferentCorrections`.
`formKeepsTheMediaThatWereCorrectedUnderItsWithdrawnName`, `republicationUnderTheRemainingNameClearsTheFlag` and
`rollbackUnderTheRemainingNameOverridesTheCorrectionOfAWithdrawnName` are expected to fail.
