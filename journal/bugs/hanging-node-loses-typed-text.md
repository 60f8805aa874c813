# Text typed while the node hung was lost without a warning

A tester saw it in a browser: with the node paused, 12 s of typing and a reload gave neither the warning nor the leave
prompt.

**Cause.** Both depended on a failed write, and a hanging one fails only after 30 s.

**Fix.** A write that takes 2.5 s shows the warning, and any unanswered write makes the browser ask before leaving.

**Cost.** None.

**Test.** `DraftScreenTest.hangingWriteShowsTheWarningAndTheLeavePrompt`.
