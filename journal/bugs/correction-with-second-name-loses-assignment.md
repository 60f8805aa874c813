# A correction with a second name inherited nothing

A tester published a correction for review, and then under the withdrawn chart's name. No phone fetched it.

**Cause.** Only content with no listing at all inherited from an ended title.

**Fix.** It is enough that it has none under this name.

**Cost.** None.

**Test.** `InheritanceTest.correctionWithAnotherNameInheritsFromTheWithdrawnTitle`
