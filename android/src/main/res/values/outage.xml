<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="outage_title">Interruptions</string>
  <string name="outage_warning">Vikela was stopped for over an hour, and passed no notes meanwhile. Tap to prevent it.</string>
  <string name="outage_reason">Some phones stop Vikela to save battery, even though Android allows it to run. No note leaves or arrives until it runs again.</string>
  <string name="outage_duration">Vikela did not run for about %1$s.</string>
  <string name="outage_locked">Vikela did not run for about %1$s after the phone was switched on. It cannot start until the screen is unlocked, so unlock it after every restart. If this phone is unattended, ask your coordinator whether to remove its screen lock. If you did unlock it, follow the steps below.</string>
  <string name="outage_steps">In the phone’s settings, allow Vikela to start by itself and to use the battery in the background. Exclude it from any cleaner or power saver, and do not choose “Force stop”.</string>
  <string name="outage_steps_transsion">In Phone Master, allow Vikela under “Auto-start management”. In Battery Lab or Power Marathon, turn off “Power saving management for apps”, “Screen off sleep” and “Power Boost”. The names vary between models.</string>
  <string name="outage_steps_samsung">In Settings, open Battery, then “Background usage limits”. Turn off “Put unused apps to sleep”, and remove Vikela from the sleeping apps. Add it to “Never sleeping apps” if it is offered. The names vary between models.</string>
  <string name="outage_done">Done: warn me if it happens again</string>
  <string name="outage_unlock">Unlock this phone. Since it was switched on, no note can leave or arrive.</string>
</resources>
