# Inline markup dropped part of a label

A tester's choice `<h:b>NOT</h:b> able to drink` was shown as "able to drink".

**Cause.** `LabelReader` cleared its text at every tag but `output`. It also read only `value` of an `output`, not
`ref`.

**Fix.** Tags inside a label or a translation keep the text. A line break becomes a space.

**Cost.** None.

**Test.** `AnswersTest.labelsKeepTheTextOfInlineElements`.
