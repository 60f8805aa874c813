# A value of two choices got the last label

**Found by** a tester.

**Symptom.** "Not tested" was shown as "Negative", which had the same value.

**Cause.** A later item overwrote the earlier one's label.

**Fix.** Such a value is shown raw, as in a cascading list.

**Cost.** None.

**Test.** `AnswersTest.valueOfTwoChoicesIsShownRaw`
