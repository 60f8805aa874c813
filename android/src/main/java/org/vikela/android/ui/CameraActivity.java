package org.vikela.android.ui;

import android.graphics.Bitmap;
import android.graphics.BitmapFactory;
import android.graphics.Matrix;
import android.hardware.Camera;
import android.media.ExifInterface;
import android.net.Uri;
import android.os.Bundle;
import android.provider.MediaStore;
import android.view.OrientationEventListener;
import android.view.View;
import android.view.WindowManager;
import android.widget.ImageView;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.vikela.android.LocalizedActivity;
import org.vikela.android.R;

/**
 * Takes a photo into the {@link SharedFiles} URI of {@code EXTRA_OUTPUT}. Some camera apps would
 * also save it to the gallery, outside the PIN and erasure.
 */
@SuppressWarnings("deprecation") // CameraPreview uses android.hardware.Camera.
public final class CameraActivity extends LocalizedActivity {
  /** The web app scales a photo's longer side down to this length. */
  private static final int MIN_WIDTH_PX = 1280;

  private CameraPreview preview;
  private OrientationEventListener orientationListener;
  private int deviceDegrees;
  private byte @Nullable [] photo;

  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    getWindow().addFlags(WindowManager.LayoutParams.FLAG_SECURE);
    setContentView(R.layout.camera);
    preview =
        new CameraPreview(
            findViewById(R.id.camera_preview),
            CameraActivity::configurePicture,
            camera -> showViews(R.id.camera_take),
            () -> showViews(R.id.camera_failure, R.id.camera_retake));
    orientationListener =
        new OrientationEventListener(this) {
          @Override
          public void onOrientationChanged(int degrees) {
            setDeviceDegrees(degrees);
          }
        };
    findViewById(R.id.camera_take).setOnClickListener(view -> takePhoto());
    findViewById(R.id.camera_retake).setOnClickListener(view -> startPreview());
    findViewById(R.id.camera_accept).setOnClickListener(view -> savePhoto());
  }

  @Override
  protected void onResume() {
    super.onResume();
    orientationListener.enable();
    if (photo == null) {
      startPreview();
    }
  }

  @Override
  protected void onPause() {
    orientationListener.disable();
    preview.stopPreview();
    super.onPause();
  }

  /** A phone that is held flat, as over a document, keeps its last orientation. */
  void setDeviceDegrees(int degrees) {
    if (degrees != OrientationEventListener.ORIENTATION_UNKNOWN) {
      deviceDegrees = degrees;
    }
  }

  private void startPreview() {
    photo = null;
    showViews();
    preview.startPreview();
  }

  private void takePhoto() {
    showViews();
    preview.takePicture(deviceDegrees, this::showPhoto);
  }

  private void showPhoto(byte[] jpeg) {
    preview.stopPreview();
    try {
      this.<ImageView>findViewById(R.id.camera_photo).setImageBitmap(decodeUpright(jpeg));
      photo = jpeg;
      showViews(R.id.camera_photo, R.id.camera_retake, R.id.camera_accept);
    } catch (IOException | RuntimeException e) {
      preview.reportFailure(e.toString());
    }
  }

  private void savePhoto() {
    Uri output = Objects.requireNonNull(getIntent().getParcelableExtra(MediaStore.EXTRA_OUTPUT));
    if (photo != null) {
      try {
        Path file = SharedFiles.getFile(this, output).toPath();
        // The user may have cleared the cache to free storage after a failed write.
        Files.createDirectories(file.getParent());
        Files.write(file, photo);
        setResult(RESULT_OK);
        finish();
      } catch (IOException e) {
        LoggerFactory.getLogger(CameraActivity.class).warn("The photo was not written", e);
        showViews(R.id.camera_photo, R.id.camera_failure, R.id.camera_retake, R.id.camera_accept);
      }
    }
  }

  private void showViews(Integer... visibleIds) {
    for (int viewId :
        List.of(
            R.id.camera_photo,
            R.id.camera_failure,
            R.id.camera_take,
            R.id.camera_retake,
            R.id.camera_accept)) {
      findViewById(viewId)
          .setVisibility(List.of(visibleIds).contains(viewId) ? View.VISIBLE : View.GONE);
    }
  }

  /** Selects the smallest sufficient picture size with the preview's shape, and automatic flash. */
  private static void configurePicture(Camera.Parameters parameters) {
    double previewRatio = getAspectRatio(parameters.getPreviewSize());
    Camera.Size selected =
        Collections.min(
            parameters.getSupportedPictureSizes(),
            Comparator.<Camera.Size>comparingInt(size -> Math.max(0, MIN_WIDTH_PX - size.width))
                .thenComparingLong(
                    size -> Math.round(10 * Math.abs(getAspectRatio(size) - previewRatio)))
                .thenComparingInt(size -> size.width));
    parameters.setPictureSize(selected.width, selected.height);
    List<String> flashModes = parameters.getSupportedFlashModes();
    if (flashModes != null && flashModes.contains(Camera.Parameters.FLASH_MODE_AUTO)) {
      parameters.setFlashMode(Camera.Parameters.FLASH_MODE_AUTO);
    }
  }

  private static double getAspectRatio(Camera.Size size) {
    return (double) size.width / size.height;
  }

  /** A camera either rotates the pixels or only sets the Exif orientation. */
  private static Bitmap decodeUpright(byte[] jpeg) throws IOException {
    Matrix matrix = new Matrix();
    matrix.setRotate(
        switch (new ExifInterface(new ByteArrayInputStream(jpeg))
            .getAttributeInt(ExifInterface.TAG_ORIENTATION, ExifInterface.ORIENTATION_NORMAL)) {
          case ExifInterface.ORIENTATION_ROTATE_90 -> 90;
          case ExifInterface.ORIENTATION_ROTATE_180 -> 180;
          case ExifInterface.ORIENTATION_ROTATE_270 -> 270;
          default -> 0;
        });
    Bitmap bitmap = BitmapFactory.decodeByteArray(jpeg, 0, jpeg.length);
    if (bitmap == null) {
      throw new IOException("the picture of " + jpeg.length + " bytes is not a JPEG");
    }
    return Bitmap.createBitmap(bitmap, 0, 0, bitmap.getWidth(), bitmap.getHeight(), matrix, false);
  }
}
