# Unlocking one browser marked an unseen alert or note in another

A tester left one page on Alerts, or on a conversation, and unlocked a second. A new alert became `opened`, and an urgent
follow-up `read`, so the second page had no banner.

**Cause.** The lock belongs to the device. Every page creates its screens again after an unlock, and a screen's first rendering
counted as the user's opening of it.

**Fix.** After a lock, a first rendering marks only once the user has unlocked that page or navigated in it. A touch marks as before.

**Cost.** None.

**Test.** `UnattendedPageTest.unlockByAnotherClientOpensNoAlert` and `unlockByAnotherClientMarksNoNoteAsRead`.
