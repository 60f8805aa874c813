# A withdrawal notice named a valid title

A tester gave two names of one file their own new versions, and withdrew one. A phone with the old file was told to stop
using the other.

**Cause.** The notice was stored under the shared content, and took its main name. That content also had only one mark,
so a second name's withdrawal got no notice.

**Fix.** A phone has had an older version if any name of held content leads to the withdrawal. If that content's names
have diverged, the notice is stored under the withdrawn version.

**Cost.** None.

**Test.** `WithdrawalNoticeTest.eachNameOfSharedContentGetsTheNoticeOfItsOwnSuccessor`
