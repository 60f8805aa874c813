# A form of 0.3.0 loses its labels to an unrelated withdrawal

**Found by** a tester.

**Symptom.** After survey.xml was withdrawn under 0.3.0, submissions of referral.xml show raw values.

**Cause.** [The check for a reused version](reused-version-without-content-key.md) counts every withdrawn XML file whose
id and version are unknown.

**No fix is possible.** The device has only the name, size and hashes of that file. They do not tell another form from a
renamed edit with the same id and version, whose answers these labels would falsify. The check stays, since a wrong
label is worse than a raw value.

**Cost.** Raw values until the form is published with a new version.

**Test.** `AnswersTest.formWithoutAContentKeyHasRawValuesIfAnUnknownFormWasWithdrawn`.
