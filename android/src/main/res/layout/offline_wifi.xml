<?xml version="1.0" encoding="utf-8"?>
<ScrollView xmlns:android="http://schemas.android.com/apk/res/android" style="@style/Fill">
  <LinearLayout style="@style/Page" android:importantForAutofill="noExcludeDescendants">
    <TextView style="@style/Paragraph" android:text="@string/offline_wifi_reason"/>
    <TextView android:id="@+id/offline_wifi_unsaved" style="@style/Paragraph" android:textStyle="bold"/>
    <Button android:id="@+id/offline_wifi_location" style="@style/Block" android:text="@string/open_app_settings"/>
    <Button android:id="@+id/offline_wifi_ignore" style="@style/Block" android:text="@string/offline_wifi_ignore"/>
    <TextView style="@style/Heading" android:labelFor="@+id/offline_wifi_ssid" android:text="@string/offline_wifi_ssid"/>
    <EditText android:id="@id/offline_wifi_ssid" style="@style/Block" android:inputType="textVisiblePassword" android:minHeight="48dp"/>
    <TextView style="@style/Heading" android:labelFor="@+id/offline_wifi_passphrase" android:text="@string/offline_wifi_passphrase"/>
    <EditText android:id="@id/offline_wifi_passphrase" style="@style/Block" android:inputType="textVisiblePassword" android:minHeight="48dp"/>
    <Button android:id="@+id/offline_wifi_save" style="@style/Block" android:text="@string/offline_wifi_save"/>
    <TextView android:id="@+id/offline_wifi_status" style="@style/Paragraph" android:accessibilityLiveRegion="polite" android:textStyle="bold"/>
    <Button android:id="@+id/offline_wifi_settings" style="@style/Block" android:text="@string/offline_wifi_settings" android:visibility="gone"/>
    <Button android:id="@+id/offline_wifi_remove" style="@style/Block" android:layout_marginTop="32dp" android:text="@string/offline_wifi_remove"/>
  </LinearLayout>
</ScrollView>
