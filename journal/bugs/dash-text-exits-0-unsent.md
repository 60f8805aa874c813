# `send` exited with 0 and saved nothing

A tester sent the text "-Vomiting". The command printed its version.

**Cause.** The parser read clustered short options, and `-V` or `-h` suppresses all errors.

**Fix.** No command clusters short options, so the text is an unknown option, with status 2. After `--` it is sent.

**Cost.** `-dDIR` must be written `-d DIR`, as in the manual.

**Test.** `VikelaCommandTest.textThatStartsLikeTheVersionOrHelpOptionIsAnError`
