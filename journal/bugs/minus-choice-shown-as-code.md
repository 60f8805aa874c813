# The choice "-" was shown as its code

A tester chose "-" for urine protein in a translated form. The clinic read "1".

**Cause.** XLSForm converters write a hyphen for a missing translation, so every hyphen was skipped.

**Fix.** A choice that has no other text in any language is shown as the hyphen.

**Cost.** None.

**Test.** `AnswersTest.choiceThatIsAHyphenInEveryLanguageIsShownAsOne`
