# A phone did not rejoin a Wi-Fi network that has no Internet (partly open)

Found by a review that read the app against Android's source and reference. Neither it nor the fix was seen on a handset.

After its first visit, the phone stayed off the clinic's network, with no warning, so its notes did not reach the laptop.

**Cause.** Android asks whether to stay on such a network if the user selected it. Unless she answers Yes with "Don't ask
again", it sets `DISABLED_NO_INTERNET_PERMANENT`. Other projects report that state on Android 10 and 12. An older
`ConnectivityService` that was read does so only after the answer No.

**Fix.** From API 29, `OfflineWifi` supplies the networks that the user enters as `WifiNetworkSuggestion`s, and warns after
a connection that never validated for each network that she has neither entered nor ignored. These points were read in copies of Android's source:

| Platform | Consequence |
| --- | --- |
| An automatic connection causes no prompt. Its failed validation disables the network for 10 minutes in the versions read. | The phone can rejoin. |
| Later versions discard a suggestion's state when it is removed. | In case they disable it for longer, the app removes and adds its suggestions after leaving Wi-Fi and at its start, at most every 5 minutes. |
| Earlier versions ignore a suggestion for a saved network. | The screen tells the user to forget the saved one. |

**Telling networks apart.** A single flag ended the warning at the first saved network, so a second clinic or a mistyped name
went unnoticed. The app now reads the SSID, which takes location access. From API 33 that is optional: without it, a visit
causes a warning that asks for it. A network's owner UID and the broadcast after a suggested connection also need location
access, and gateway addresses repeat between clinics. A network that the scan results show to be open is suggested unasked.

**Still open.** A secured network whose passphrase the app lacks cannot be rejoined. No app can read a passphrase.

| Alternative | Obstacle |
| --- | --- |
| `WifiManager.enableNetwork` | `WifiServiceImpl` refuses an unprivileged app that targets API 29 or later. Targeting 28 would change every radio permission, and was not tried. |
| `WifiNetworkSpecifier` | It also needs the passphrase, and an approval for each access point. |

**Cost.** One more screen. Passphrases are stored unencrypted in private storage. The warning also appears for an offline
network without a laptop, until the user dismisses it.

**Test.** `OfflineWifiTest` models a platform that disables a suggestion until its removal.
