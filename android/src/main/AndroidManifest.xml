<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="org.vikela.android">
  <uses-sdk android:minSdkVersion="26" android:targetSdkVersion="34"/>

  <uses-feature android:name="android.hardware.bluetooth_le" android:required="false"/>
  <uses-feature android:name="android.hardware.camera" android:required="false"/>
  <uses-feature android:name="android.hardware.camera.autofocus" android:required="false"/>
  <uses-feature android:name="android.hardware.wifi.direct" android:required="false"/>

  <!-- Some vendors' builds still check these two after API 30. Neither causes a prompt. -->
  <uses-permission android:name="android.permission.BLUETOOTH"/>
  <uses-permission android:name="android.permission.BLUETOOTH_ADMIN"/>
  <uses-permission android:name="android.permission.BLUETOOTH_ADVERTISE"/>
  <uses-permission android:name="android.permission.BLUETOOTH_CONNECT"/>
  <uses-permission android:name="android.permission.BLUETOOTH_SCAN" android:usesPermissionFlags="neverForLocation"/>
  <uses-permission android:name="android.permission.NEARBY_WIFI_DEVICES" android:usesPermissionFlags="neverForLocation"/>
  <!-- BLE scans need location up to API 30, and Wi-Fi Direct up to API 32. Later it is optional, and
       only reveals the SSID of the connected network. -->
  <uses-permission android:name="android.permission.ACCESS_COARSE_LOCATION"/>
  <uses-permission android:name="android.permission.ACCESS_FINE_LOCATION"/>
  <uses-permission android:name="android.permission.ACCESS_BACKGROUND_LOCATION"/>
  <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE"/>
  <uses-permission android:name="android.permission.ACCESS_WIFI_STATE"/>
  <uses-permission android:name="android.permission.CHANGE_NETWORK_STATE"/>
  <uses-permission android:name="android.permission.CHANGE_WIFI_MULTICAST_STATE"/>
  <uses-permission android:name="android.permission.CHANGE_WIFI_STATE"/>
  <uses-permission android:name="android.permission.INTERNET"/>
  <uses-permission android:name="android.permission.WAKE_LOCK"/>

  <uses-permission android:name="android.permission.CAMERA"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE_CONNECTED_DEVICE"/>
  <uses-permission android:name="android.permission.POST_NOTIFICATIONS"/>
  <uses-permission android:name="android.permission.RECEIVE_BOOT_COMPLETED"/>
  <uses-permission android:name="android.permission.REQUEST_IGNORE_BATTERY_OPTIMIZATIONS"/>
  <uses-permission android:name="android.permission.REQUEST_INSTALL_PACKAGES"/>
  <uses-permission android:name="android.permission.SCHEDULE_EXACT_ALARM"/>

  <queries>
    <package android:name="org.odk.collect.android"/>
  </queries>

  <application
      android:name=".VikelaApplication"
      android:allowBackup="false"
      android:dataExtractionRules="@xml/data_extraction"
      android:icon="@mipmap/launcher"
      android:label="@string/app_name"
      android:manageSpaceActivity="org.vikela.android.ui.StorageActivity"
      android:networkSecurityConfig="@xml/network_security"
      android:supportsRtl="true"
      android:theme="@style/Vikela">
    <meta-data android:name="android.webkit.WebView.EnableSafeBrowsing" android:value="false"/>
    <meta-data android:name="android.webkit.WebView.MetricsOptOut" android:value="true"/>

    <activity
        android:name=".ui.MainActivity"
        android:configChanges="keyboardHidden|orientation|screenLayout|screenSize|smallestScreenSize"
        android:exported="true"
        android:launchMode="singleTask"
        android:windowSoftInputMode="adjustResize">
      <intent-filter>
        <action android:name="android.intent.action.MAIN"/>
        <category android:name="android.intent.category.LAUNCHER"/>
      </intent-filter>
    </activity>
    <activity
        android:name=".ui.EnrolmentActivity"
        android:configChanges="keyboardHidden|orientation|screenLayout|screenSize|smallestScreenSize"
        android:label="@string/enrolment_title"
        android:screenOrientation="nosensor"
        android:windowSoftInputMode="stateHidden|adjustResize"/>
    <activity
        android:name=".ui.CameraActivity"
        android:configChanges="keyboardHidden|orientation|screenLayout|screenSize|smallestScreenSize"
        android:label="@string/camera_title"
        android:screenOrientation="nosensor"/>
    <activity android:name=".ui.OdkActivity" android:label="@string/odk_title"/>
    <activity android:name=".ui.OfflineWifiActivity" android:label="@string/offline_wifi_title"/>
    <activity android:name=".ui.OutageActivity" android:label="@string/outage_title"/>
    <activity android:name=".ui.RecoveryActivity" android:label="@string/recovery_title"/>
    <activity android:name=".ui.SetupActivity" android:label="@string/setup_title"/>
    <activity android:name=".ui.StorageActivity" android:exported="true" android:label="@string/storage_title"/>
    <activity android:name=".fieldtest.FieldTestActivity" android:configChanges="orientation|screenSize" android:label="@string/field_title"/>
    <activity android:name=".update.UpdateActivity" android:label="@string/update_title"/>

    <service android:name=".DeviceService" android:exported="false" android:foregroundServiceType="connectedDevice"/>

    <!-- The system's broadcasts reach a receiver that is not exported. -->
    <receiver android:name=".WakeReceiver" android:exported="false">
      <intent-filter>
        <action android:name="android.intent.action.BOOT_COMPLETED"/>
        <action android:name="android.intent.action.MY_PACKAGE_REPLACED"/>
      </intent-filter>
    </receiver>
    <receiver android:name=".LockedBootReceiver" android:directBootAware="true" android:exported="false">
      <intent-filter>
        <action android:name="android.intent.action.LOCKED_BOOT_COMPLETED"/>
      </intent-filter>
    </receiver>

    <provider
        android:name=".ui.SharedFiles"
        android:authorities="org.vikela.android.files"
        android:exported="false"
        android:grantUriPermissions="true"/>
  </application>
</manifest>
