# Clinic Wi-Fi could cut a connection, or miss the user's refusal

Found by a tester who read the code. None of it was seen on a handset.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A wake could abort a join | The renewal saw no `Network` during association and DHCP | It also reads the supplicant's state. |
| Saving a network cut a transfer | Saving removed every suggestion | While connected, it removes only one whose passphrase changes. |
| No warning after declining Android's prompt | Android first accepts the suggestions, and later revokes `android:change_wifi_state` and discards them | Each change of that app operation adds them again, which sets or clears the warning. |
| Incomplete advice after a refusal | An administrator can restrict networks too | The message names that cause. |
| One tap deleted all passwords | No confirmation | A dialog names the networks. |

**Cost.** A renewal waits for the next wake if the supplicant has not disconnected yet.

**Test.** `OfflineWifiTest`, except for the wording of the advice.
