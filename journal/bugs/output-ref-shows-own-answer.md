# A label showed its own answer in place of another

A tester's label `Tablets for <output ref="/data/weight"/> kg` read "Tablets for 3 kg: 3" for a weight of 30.

**Cause.** Only the attribute `value` was read, and the empty reference resolved to the question.

**Fix.** `ref` is read too.

**Cost.** None.

**Test.** `AnswersTest.labelsKeepTheTextOfInlineElements`.
