# A PNG replaced a PDF under the PDF's name

A tester saw it in a browser: workers got `chart.pdf` with a PNG inside, and no View button.

**Cause.** The dialog prefilled the old name, whose extension decides the type.

**Fix.** It prefills the old name with the new file's extension.

**Cost.** None.

**Test.** `PublishingScreenTest.replacementOfAnotherTypeKeepsItsExtension`.
