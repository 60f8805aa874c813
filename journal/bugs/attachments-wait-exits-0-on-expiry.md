# `attachments --wait` exited with 0 for an expired photo

A tester waited at the sender for a photo that never arrived.

**Cause.** The command tested only whether any attachment was still on its way.

**Fix.** With `--wait`, it exits with 1 unless each is `delivered` or `complete`.

**Cost.** A script that only waited for an outcome must accept status 1.

**Test.** `ClientCommandTest.waitingForAnAttachmentFailsIfItExpires`.
