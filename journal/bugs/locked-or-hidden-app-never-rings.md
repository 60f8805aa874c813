# An alert did not ring while the web app was locked or hidden

A tester saw it after the PIN's idle timeout, and in a minimized window.

**Cause.** Only the refresh of the banners rang. A hidden page skips it, and a locked page gets 423 for the alerts.

**Fix.** Ringing has its own poll of `/v1/rings`, which the PIN does not lock and which has only a count, ids and states. The lock
screen shows the count. Android's hidden page does not poll, as a notification rings there.

**Cost.** Two API routes, and one more request every 2 s, also from a hidden page. The locked app's token can mark an alert as rung,
but not as opened. A browser may throttle a hidden page's timers to one a minute.

**Test.** `UnattendedPageTest.lockedPageRingsOnceAndShowsOnlyTheCount` and `hiddenPageRings`;
`PinApiTest.lockedAppLearnsOnlyTheIdAndStateOfAnAlert`.
