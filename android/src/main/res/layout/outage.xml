<?xml version="1.0" encoding="utf-8"?>
<ScrollView xmlns:android="http://schemas.android.com/apk/res/android" style="@style/Fill">
  <LinearLayout style="@style/Page">
    <TextView android:id="@+id/outage_text" style="@style/Paragraph"/>
    <Button android:id="@+id/outage_settings" style="@style/Block" android:text="@string/open_app_settings"/>
    <Button android:id="@+id/outage_done" style="@style/Block" android:text="@string/outage_done"/>
  </LinearLayout>
</ScrollView>
