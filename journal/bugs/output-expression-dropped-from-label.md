# A computed part of a label vanished

**Found by** a tester.

**Symptom.** "Was the Penicillin dose given?" read "Was the dose given?".

**Cause.** An output's expression was looked up as a path, which gave no text.

**Fix.** It is shown as "[…]".

**Cost.** The expression is still not evaluated.

**Test.** `AnswersTest.outputThatIsNoPathIsShownAsAnOmission`
