# A thousands separator was read as a decimal mark

A tester's tab-separated table and trace had times such as `259.200`, and an assumption was `1,200`. All were read as a
thousandth of their value, with status 0.

**Cause.** `Numbers` took a tab to imply a decimal point, but spreadsheets write tabs in every locale. `Assumption` had
its own parser.

**Fix.** A tab implies no mark: another number of the file must show it, or the value is refused. Assumptions use
`Numbers`.

**Cost.** A tab-separated file in which every fraction looks like `12.345` is refused until one number shows the mark.

**Test.** `ScenarioReaderTest.tabsImplyNoDecimalMark`, `TraceReaderTest.rejectsMalformedOrAmbiguousTraces` and
`ProgrammeReaderTest.ambiguousAssumptionIsRefused`.
