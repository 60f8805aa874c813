<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="app_name" translatable="false">Vikela</string>

  <string name="state_not_enrolled">This phone is not part of a programme yet. Ask your coordinator for an invitation.</string>
  <string name="state_starting">Vikela is starting.</string>
  <string name="state_running">Passing on notes when other phones are near.</string>
  <string name="state_key_missing">Android has lost the key to this phone\'s notes, so nothing is sent or received. The notes are still here, and your coordinator can unlock them. Do not uninstall Vikela or clear its data.</string>
  <string name="state_failed">Vikela could not start, so nothing is sent or received. Free some storage or restart the phone. Do not uninstall Vikela or clear its data.</string>
  <string name="pin_required">Enter the PIN first.</string>
  <string name="try_again">Try again</string>
  <string name="port_warning">Another app has taken Vikela\'s address. Send no forms from ODK Collect until a restart of the phone clears this warning.</string>
  <string name="webview_missing">Notes cannot be shown, because Android System WebView is missing, disabled or being updated. They still travel. Try again in a few minutes, or enable Android System WebView and Chrome in Android’s settings.</string>
  <string name="proxy_warning">This network uses a proxy, so this phone cannot show notes safely. They still travel. Turn off mobile data or leave this Wi-Fi network, then close Vikela from the recent apps and open it again. Updating Android System WebView and Chrome ends this problem.</string>

  <string name="channel_status">Status</string>
  <string name="channel_notices">Urgent notes, alerts, replies and overdue referrals</string>
  <string name="notice_urgent">Urgent note</string>
  <string name="notice_reply">New reply</string>
  <string name="notice_retraction">Note retracted</string>
  <string name="notice_alert">Alert</string>
  <string name="notice_withdrawal">Withdrawn: stop using a file or an alert</string>
  <string name="notice_overdue">Urgent note not confirmed</string>
  <string name="notice_unseen">An urgent note has not been seen</string>
  <string name="notice_outcome">News of a patient you referred</string>
  <string name="notice_follow_up">A follow-up is due</string>
  <string name="notice_open">Open Vikela to read it.</string>
  <string name="notice_referred">Referred to %1$s</string>
  <string name="notice_sender">From %1$s</string>
  <string name="notice_destination">Reach %1$s another way.</string>

  <string name="setup_title">Permissions</string>
  <string name="setup_introduction">Vikela passes notes between phones that are near each other, also while this one is in your pocket. It uses no airtime or mobile data. Turn on each of these.</string>
  <string name="setup_remarks">Vikela asks for the camera when you first use it.\n\nSome phones have their own list of apps that may start by themselves, called Auto-start or Phone Manager. Add Vikela to it.</string>
  <string name="setup_untested">This version has not yet been tried on a real phone. It is not an emergency channel.</string>
  <string name="setup_done">Continue</string>
  <string name="requirement_met">On</string>
  <string name="requirement_unmet">Turn on</string>
  <string name="radio_permissions_title">Finding nearby phones</string>
  <string name="radio_permissions_reason">Android lets an app look for other phones only if it may use the precise location. Vikela never reads or records where you are.</string>
  <string name="radio_permissions_warning">Vikela is not allowed to find nearby phones.</string>
  <string name="background_location_title">Finding phones while Vikela is closed</string>
  <string name="background_location_reason">Choose “Allow all the time”, so that notes also travel while you are not using Vikela.</string>
  <string name="background_location_warning">Vikela is not allowed to search while it is closed.</string>
  <string name="bluetooth_title">Bluetooth</string>
  <string name="bluetooth_reason">Phones find each other and pass notes over Bluetooth. Leave it on.</string>
  <string name="bluetooth_warning">Bluetooth is off, so notes cannot reach other phones.</string>
  <string name="wifi_title">Wi-Fi</string>
  <string name="wifi_reason">Wi-Fi carries videos between phones, and reaches the clinic\'s laptop. It needs no internet. If Android says that the clinic’s Wi-Fi has no internet, tap that message, tick “Don’t ask again” and choose Yes. Otherwise the phone will not rejoin it by itself.</string>
  <string name="wifi_warning">Wi-Fi is off, so files are slow and laptops are out of reach.</string>
  <string name="location_title">Location</string>
  <string name="location_reason">Android hides nearby phones while Location is off.</string>
  <string name="location_warning">Location is off, so Android hides nearby phones.</string>
  <string name="battery_title">Running in the background</string>
  <string name="battery_reason">Without this, Android pauses Vikela while the screen is off, and notes miss the people who pass by. Vikela limits its own battery use.</string>
  <string name="battery_warning">Battery optimization pauses Vikela while the screen is off.</string>
  <string name="background_activity_title">Unrestricted battery use</string>
  <string name="background_activity_reason">Android stops an app whose battery use is restricted. In Vikela’s settings, open Battery and allow background use.</string>
  <string name="background_activity_warning">Vikela’s battery use is restricted, so no notes travel while it is closed.</string>
  <string name="notifications_title">Notifications</string>
  <string name="notifications_reason">Vikela tells you of urgent notes, replies and overdue referrals. A notification never shows what a note says.</string>
  <string name="notifications_warning">Notifications are off, so urgent notes arrive silently.</string>

  <string name="camera_denied">To take a photo, allow Vikela to use the camera in Android\'s settings.</string>
  <string name="no_app">This phone has no app that can open this.</string>
  <string name="save_succeeded">The file is saved.</string>
  <string name="copy_failed">The file could not be copied. Check that there is free storage.</string>

  <string name="storage_title">Free space</string>
  <string name="storage_explanation">Vikela’s data holds your notes, including those that have not left this phone. Do not uninstall Vikela or clear its data: they would be lost.\n\nTo free space, remove videos and other titles in the library.</string>
  <string name="storage_open_library">Open the library</string>

  <string name="odk_title">ODK Collect</string>
  <string name="odk_step_destination">1. Choose who gets your forms</string>
  <string name="odk_search_hint">Type a name or village</string>
  <string name="odk_no_destination">Nobody is chosen yet.</string>
  <string name="odk_destination">Forms go to %1$s.</string>
  <string name="odk_destination_label">%1$s, %2$s (%3$s)</string>
  <string name="odk_use_id">Not listed? Use the typed id</string>
  <string name="odk_invalid_id">Type the id that your coordinator gave you.</string>
  <string name="odk_unknown_label">“%1$s”, once this phone has heard of it from another phone</string>
  <string name="odk_step_connection">2. Give Collect this address</string>
  <string name="odk_instructions">In Collect, add a project and choose “Manually enter project details”. Paste the address as the URL, with no user name or password.\n\nIf Collect says that there is no network connection, join any Wi-Fi network or hotspot. It needs no internet.</string>
  <string name="odk_open">Copy the address and open Collect</string>
  <string name="odk_not_installed">The address is copied, but ODK Collect is not installed.</string>

  <string name="recovery_title">Unlock the notes</string>
  <string name="recovery_export_reason">First restart the phone: the key may come back. If it does not, save this request and give it to your coordinator. It holds no notes and no secret.</string>
  <string name="recovery_export">Save the request</string>
  <string name="recovery_import_reason">Your coordinator runs “vikela recover” and gives you a file whose name ends in .key. Open it here, then delete it.</string>
  <string name="recovery_import">Open the key file</string>
  <string name="recovery_failed">That file is not this phone’s key. Open %1$s.</string>
</resources>
