# A baby's temperature was listed under Mother

A tester's form had two labelled groups with no `ref` inside one group. All their answers stood under the first label.

**Cause.** Such a group has no element in a submission, and its label went to its parent.

**Fix.** Each question records the groups with no `ref` around it, and gets their headings.

**Cost.** None.

**Test.** `AnswersTest.groupWithNoReferenceHeadsOnlyItsOwnQuestions`.
