# A phone did not rejoin a Wi-Fi network that has no Internet (partly open)

Found by a review that read the app against Android's source and reference. Neither it nor the fix was seen on a handset.

After its first visit, the phone stayed off the clinic's network, with no warning, so its notes did not reach the laptop.

**Cause.** Android asks whether to stay on such a network if the user selected it. Unless she answers Yes with "Don't ask
again", it sets `DISABLED_NO_INTERNET_PERMANENT`. Other projects report that state on Android 10 and 12. An older
`ConnectivityService` that was read does so only after the answer No.

**Fix.** From API 29, `OfflineWifi` supplies the networks that the user enters as `WifiNetworkSuggestion`s, and warns after
a connection that never validated until she has entered one. These points were read in copies of Android's source:

| Platform | Consequence |
| --- | --- |
| An automatic connection causes no prompt. Its failed validation disables the network for 10 minutes in the versions read. | The phone can rejoin. |
| Later versions discard a suggestion's state when it is removed. | In case they disable it for longer, the app removes and adds its suggestions after leaving Wi-Fi and at its start, at most every 5 minutes. |
| Earlier versions ignore a suggestion for a saved network. | The screen tells the user to forget the saved one. |

**Still open.** A network whose credentials the app lacks cannot be rejoined. No app can read a passphrase. An open
network needs only its name, but reading that takes the location permission, which the app does not request from API 33.

| Alternative | Obstacle |
| --- | --- |
| `WifiManager.enableNetwork` | `WifiServiceImpl` refuses an unprivileged app that targets API 29 or later. Targeting 28 would change every radio permission, and was not tried. |
| `WifiNetworkSpecifier` | It also needs the passphrase, and an approval for each access point. |

**Cost.** One more screen. Passphrases are stored unencrypted in private storage. The warning also appears for an offline
network without a laptop, until the user dismisses it.

**Test.** `OfflineWifiTest` models a platform that disables a suggestion until its removal. Its case without credentials is
an expected failure. That case uses an open network, and shows that the assertion holds once the app has its name.
