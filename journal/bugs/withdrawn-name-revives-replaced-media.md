# Withdrawing one name of a form brings its replaced media back (partly open)

**Found by** a tester. A directory and its parent were published, a media file was corrected under one, and that name of
the form was withdrawn. Collect got the replaced file, marked "(conflicting versions)". Once the correction was withdrawn
too, the mark went.

**Cause.** A form gets media only from [its live names](withdrawn-correction-revives-replaced-media.md).

**Fix.** The mark now stays after the correction's withdrawal. An attempt to serve the withdrawn name's correction was
undone, since a tester found three worse results:

- A form that was published again in another directory got the withdrawn directory's media, unmarked.
- Withdrawing a duplicate and its edited media unlisted the remaining form.
- Of two withdrawn names with different corrections, the first won, unmarked.

The form list knew no order between the listings of two names, so publishing the old media again did not clear the mark, and a
rollback under the remaining name added it. A publication now states the keys of the content's replaced listings that its signer
knows, and the correction of a withdrawn name that precedes the served file gives no mark. A change of labels keeps the keys, so it
clears nothing, and neither does a renewal while the corrected name's form is live.
Listings of 0.4.0 have no such keys, so serving the correction would still give their forms the first result.

**Cost.** The remaining name serves its own media, marked, until that file is published again. 10 bytes for each replaced name
of the content, at most 16, in an optional field.

**Test.** `FormVersionsTest.formIsFlaggedIfOnlyItsWithdrawnNameHasTheCorrectedMedia`,
`formKeepsItsOwnMediaAndIsFlaggedIfItsWithdrawnNamesHaveDifferentCorrections`, `republicationUnderTheRemainingNameClearsTheFlag`,
`rollbackUnderTheRemainingNameOverridesTheCorrectionOfAWithdrawnName` and `earlierRenewalAndRelabellingLeaveTheFlagUnchanged`.
`formKeepsTheMediaThatWereCorrectedUnderItsWithdrawnName` is expected to fail.
