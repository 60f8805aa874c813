# A question with only a hint was shown by its element name

A tester saw it among a submission's answers.

**Cause.** Hints were not read.

**Fix.** The hint stands in for a missing or empty label.

**Cost.** None.

**Test.** `AnswersTest.questionWithOnlyAHintIsShownByIt`
