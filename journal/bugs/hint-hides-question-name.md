# Two questions with one hint looked the same

A tester gave two picture questions the hint "Choose one". The clinic could not tell which was answered Yes.

**Cause.** [The hint](hint-only-question-shown-by-name.md) replaced the element's name.

**Fix.** The name follows the hint.

**Cost.** None.

**Test.** `AnswersTest.questionWithOnlyAHintIsShownByIt`
