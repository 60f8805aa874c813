# A frozen, killed or locked phone gave no warning

Read in public reports and Android's reference. Neither the fault nor the fix was seen on a handset.

Some vendors freeze or stop a foreground service despite the battery exemption, and a phone with a screen lock runs no
ordinary app between a boot and its first unlock. The app's settings all looked right, while no note travelled.

**Decision.** An alarm is always due within 15 minutes, so the app stores its boot count and boot clock at a wake that occurs
anyway, at most that often. A gap of over an hour, or a first wake that long after a boot, is an outage (`Heartbeat`). The
hour allows for the unrecorded interval, the next alarm, and 30 minutes of delay by Doze. It is reasoned, not measured.
The cost is at most 96 small writes a day, and no wake.

| Alternative | Obstacle |
| --- | --- |
| Lateness of each alarm | A step replaces the alarm, "Force stop" cancels it, and each due time would need a write. |
| The wall clock | It counts the time during which the phone was off, and users change it. |
| `ApplicationExitInfo` | It needs API 30, and a frozen process does not exit. |
| A second wake source, such as a periodic job or an alarm clock | It costs energy, and the reports say that timers freeze too. |
| Running before the first unlock | The store and its key would lose the protection of the screen lock. Only the heartbeat and the language are in device-protected storage, so that a notification can ask for the unlock. |

**Limits.** Shorter freezes go unnoticed, as does one that lasts until the phone is switched off. A phone that never runs
again says nothing: only its silence on the fleet page shows it. The clocks cannot tell a freeze from a kill.
