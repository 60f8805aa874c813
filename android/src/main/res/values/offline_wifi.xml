<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="offline_wifi_title">Clinic Wi-Fi</string>
  <string name="offline_wifi_reason">Android stops joining a Wi-Fi that has no internet. Give Vikela the name and password of each clinic’s Wi-Fi, so that your notes reach its laptop at every visit.</string>
  <string name="offline_wifi_warning">This phone may not rejoin the clinic’s Wi-Fi by itself.</string>
  <string name="offline_wifi_ssid">Exact name of the Wi-Fi</string>
  <string name="offline_wifi_passphrase">Password, if it has one</string>
  <string name="offline_wifi_save">Save</string>
  <string name="offline_wifi_invalid">Enter a name of up to 32 characters. A password has 8 to 63 characters, with no accents.</string>
  <string name="offline_wifi_saved">Saved: %1$s. If Android asks, allow Vikela to suggest networks. Then choose “Forget” for this Wi-Fi in Android’s settings. Do not select it again: the phone should join it by itself within a few minutes. If it does not, check the name and password.</string>
  <string name="offline_wifi_refused">Android refused the network. In its settings, allow Vikela under Apps, Special app access, Wi-Fi control. Then save again. If it still refuses, ask whoever manages this phone whether it restricts Wi-Fi.</string>
  <string name="offline_wifi_settings">Open Wi-Fi settings</string>
  <string name="offline_wifi_remove">This phone needs no clinic Wi-Fi</string>
  <string name="offline_wifi_confirm">Delete the saved name and password of %1$s?</string>
  <string name="offline_wifi_unsaved">Not saved yet: %1$s.</string>
  <string name="offline_wifi_redacted">This phone was on a Wi-Fi without internet, and Android hid its name. If it is not saved here, save it. So that Vikela can tell next time, turn Location on, and allow Vikela the precise Location “all the time”. Vikela never reads where you are.</string>
  <string name="offline_wifi_ignore">No clinic uses it: do not warn again</string>
  <string name="open_app_settings">Open Vikela’s settings</string>
</resources>
