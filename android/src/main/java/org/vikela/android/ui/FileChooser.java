package org.vikela.android.ui;

import android.Manifest;
import android.app.Activity;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.provider.MediaStore;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient.FileChooserParams;
import android.widget.Toast;
import org.jspecify.annotations.Nullable;
import org.vikela.android.R;

/**
 * Answers a page's file input with a new photo or a selected file. Every path answers the callback,
 * because a WebView opens no second chooser until then.
 */
final class FileChooser {
  static final int REQUEST_CODE = 1;

  private final Activity activity;
  private @Nullable ValueCallback<Uri[]> callback;
  private @Nullable Uri photo;

  FileChooser(Activity activity) {
    this.activity = activity;
  }

  void startChoice(ValueCallback<Uri[]> newCallback, FileChooserParams parameters) {
    finishChoice(false, null);
    callback = newCallback;
    if (!parameters.isCaptureEnabled()) {
      startPicker(parameters.createIntent());
    } else if (hasCameraPermission()) {
      startCamera();
    } else {
      activity.requestPermissions(new String[] {Manifest.permission.CAMERA}, REQUEST_CODE);
    }
  }

  void handlePermissionResult() {
    if (!hasCameraPermission()) {
      Toast.makeText(activity, R.string.camera_denied, Toast.LENGTH_LONG).show();
      finishChoice(false, null);
    } else if (callback != null) {
      startCamera();
    }
  }

  void finishChoice(boolean succeeded, @Nullable Uri document) {
    Uri selection = photo == null ? document : photo;
    // A file: URI from a picker could name one of this app's private files.
    boolean valid = succeeded && selection != null && "content".equals(selection.getScheme());
    if (callback != null) {
      callback.onReceiveValue(valid ? new Uri[] {selection} : null);
    }
    if (photo != null) {
      SharedFiles.scheduleDeletion(activity, photo);
    }
    callback = null;
    photo = null;
  }

  private void startCamera() {
    photo = SharedFiles.createUri(activity, "photo.jpg");
    startPicker(
        new Intent(activity, CameraActivity.class).putExtra(MediaStore.EXTRA_OUTPUT, photo));
  }

  private void startPicker(Intent intent) {
    if (!ExternalApps.startForResult(activity, intent, REQUEST_CODE)) {
      finishChoice(false, null);
    }
  }

  private boolean hasCameraPermission() {
    return activity.checkSelfPermission(Manifest.permission.CAMERA)
        == PackageManager.PERMISSION_GRANTED;
  }
}
