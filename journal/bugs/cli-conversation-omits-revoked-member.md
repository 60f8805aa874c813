# `vikela conversation` showed a revoked member's reply with no warning

**Found by** a tester. Only `--json` had the status.

**Cause.** The heading of a colleague's reply ignored `sender_status`.

**Fix.** It has the same label as an inbox entry.

**Cost.** None.

**Test.** `ConversationCommandTest.replyOfARevokedMemberHasAWarning`
