# A boot or an update removed notifications for good

Found by a review that read the app against Android's source and reference. It was not seen on a handset.

An unread urgent note, alert or overdue referral had no notification after the battery ran out.

**Cause.** Android discards notifications at a boot and at an update, but `NoticeFeed` published each notice only once.

**Fix.** The cursor holds a generation, made from the boot count and the time of the last update. A new generation
publishes the notices of unread notes, unopened alerts and overdue notes again. An overdue note that was dismissed or
sent again now has no notice, or it would return at each boot. After "Force stop" the user must open the app, which
shows the same items.

**Cost.** Each boot reads the inbox once. The `notices` file starts with the generation; an older file counts as another
generation.

**Test.** `DeviceServiceTest.noticeReturnsAfterABootAndAfterAnUpdate`, and the generations in `NoticeFeedTest`.
