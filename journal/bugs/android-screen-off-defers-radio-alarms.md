# With the screen off, LAN windows and BLE retries were late

Found by a review that read the app against Android's source and reference. It was not seen on a handset.

A phone could take 15 minutes to find a laptop that started after it joined the network, or to retry a failed scan.

**Cause.** Both timers were non-wakeup alarms, which `AlarmManagerService` holds while the screen is off, even if the
CPU runs.

**Fix.** `DeferrableAlarm` adds an inexact wakeup alarm after 2 minutes. A phone with Bluetooth off sets none for its
retry.

**Cost.** By the model, at most 2,160 more wakes in three days on Wi-Fi: 216 J of the 6,000 J budget. A wakeup for each
45 s window would cost 576 J. A BLE failure that persists costs as many wakes, outside the budget.

**Test.** `ScreenOffTest`.
