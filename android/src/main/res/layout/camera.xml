<?xml version="1.0" encoding="utf-8"?>
<LinearLayout xmlns:android="http://schemas.android.com/apk/res/android" style="@style/Fill" android:orientation="vertical">
  <FrameLayout style="@style/Block" android:layout_height="0dp" android:layout_weight="1">
    <TextureView android:id="@+id/camera_preview" style="@style/Fill" android:keepScreenOn="true"/>
    <ImageView android:id="@+id/camera_photo" style="@style/Fill" android:contentDescription="@string/camera_title"/>
  </FrameLayout>
  <TextView android:id="@+id/camera_failure" style="@style/Paragraph" android:padding="16dp" android:text="@string/camera_failure"/>
  <LinearLayout style="@style/Block" android:layout_height="80dp" android:orientation="horizontal" android:padding="8dp">
    <Button android:id="@+id/camera_take" style="@style/Fill" android:layout_weight="1" android:text="@string/camera_take"/>
    <Button android:id="@+id/camera_retake" style="@style/Fill" android:layout_weight="1" android:text="@string/try_again"/>
    <Button android:id="@+id/camera_accept" style="@style/Fill" android:layout_weight="1" android:text="@string/camera_accept"/>
  </LinearLayout>
</LinearLayout>
