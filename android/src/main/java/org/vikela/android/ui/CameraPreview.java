package org.vikela.android.ui;

import android.graphics.Matrix;
import android.graphics.SurfaceTexture;
import android.hardware.Camera;
import android.os.Handler;
import android.os.Looper;
import android.view.TextureView;
import android.view.View;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Shows the camera in a view. Its methods and listeners run on the main thread. */
@SuppressWarnings("deprecation") // Camera2 needs far more code for the same preview frames.
final class CameraPreview implements TextureView.SurfaceTextureListener {
  private static final int PREFERRED_PIXEL_COUNT = 1024 * 768;
  private static final long FOCUS_TIMEOUT_MILLIS = 5_000;
  private static final long CAPTURE_TIMEOUT_MILLIS = 15_000;

  private final Handler timeouts = new Handler(Looper.getMainLooper());
  private final TextureView preview;
  private final Consumer<Camera.Parameters> configurer;
  private final Consumer<Camera> startListener;
  private final Runnable failureListener;
  private @Nullable Camera camera;
  private float aspectRatio = 1;
  private boolean focusing;

  CameraPreview(
      TextureView preview,
      Consumer<Camera.Parameters> configurer,
      Consumer<Camera> startListener,
      Runnable failureListener) {
    this.preview = preview;
    this.configurer = configurer;
    this.startListener = startListener;
    this.failureListener = failureListener;
  }

  void startPreview() {
    preview.setSurfaceTextureListener(this);
    preview.setVisibility(View.VISIBLE);
    SurfaceTexture texture = preview.getSurfaceTexture();
    if (texture != null) {
      openCamera(texture);
    }
  }

  void stopPreview() {
    timeouts.removeCallbacksAndMessages(null);
    preview.setVisibility(View.GONE);
    if (camera != null) {
      camera.release();
      camera = null;
    }
  }

  /** Returns false once {@code source} has been released. */
  boolean isOpen(Camera source) {
    return source.equals(camera);
  }

  /**
   * Focuses, then passes a JPEG to {@code jpegListener}. It is upright if the phone is turned
   * clockwise by about {@code deviceDegrees}.
   */
  void takePicture(int deviceDegrees, Consumer<byte[]> jpegListener) {
    Camera source = camera;
    if (source == null) {
      return;
    }
    Camera.PictureCallback callback =
        (jpeg, unused) -> runIfOpen(source, () -> jpegListener.accept(jpeg));
    runIfOpen(
        source,
        () -> {
          Camera.Parameters parameters = source.getParameters();
          parameters.setRotation(getPictureDegrees(deviceDegrees));
          source.setParameters(parameters);
          startFocus(source, callback);
        });
  }

  private void startFocus(Camera source, Camera.PictureCallback callback) {
    focusing = true;
    setTimeout(source, FOCUS_TIMEOUT_MILLIS, () -> startCapture(source, callback));
    // A camera with a fixed focus calls back at once.
    source.autoFocus(
        (focused, unused) -> runIfOpen(source, () -> handleFocus(source, focused, callback)));
  }

  private void handleFocus(Camera source, boolean focused, Camera.PictureCallback callback) {
    if (!focusing) {
      return;
    }
    Camera.Parameters parameters = source.getParameters();
    if (focused
        || Camera.Parameters.FOCUS_MODE_AUTO.equals(parameters.getFocusMode())
        || !parameters.getSupportedFocusModes().contains(Camera.Parameters.FOCUS_MODE_AUTO)) {
      startCapture(source, callback);
    } else {
      // In a continuous mode, autoFocus reports the current state and runs no full focus cycle.
      source.cancelAutoFocus();
      parameters.setFocusMode(Camera.Parameters.FOCUS_MODE_AUTO);
      source.setParameters(parameters);
      startFocus(source, callback);
    }
  }

  private void startCapture(Camera source, Camera.PictureCallback callback) {
    focusing = false;
    setTimeout(source, CAPTURE_TIMEOUT_MILLIS, () -> reportFailure("takePicture timed out"));
    source.takePicture(null, null, callback);
  }

  /** Replaces the pending timeout. */
  private void setTimeout(Camera source, long delayMillis, Runnable action) {
    timeouts.removeCallbacksAndMessages(null);
    timeouts.postDelayed(() -> runIfOpen(source, action), delayMillis);
  }

  @Override
  public void onSurfaceTextureAvailable(SurfaceTexture texture, int width, int height) {
    openCamera(texture);
  }

  @Override
  public boolean onSurfaceTextureDestroyed(SurfaceTexture texture) {
    return true;
  }

  @Override
  public void onSurfaceTextureSizeChanged(SurfaceTexture texture, int width, int height) {
    fitPreview();
  }

  @Override
  public void onSurfaceTextureUpdated(SurfaceTexture texture) {}

  private void openCamera(SurfaceTexture texture) {
    if (camera != null || preview.getVisibility() != View.VISIBLE) {
      return;
    }
    try {
      int cameraId = selectCameraId();
      Camera opened = Camera.open(cameraId);
      camera = opened;
      opened.setErrorCallback((errorCode, source) -> reportFailure("error " + errorCode));
      Camera.Size size = configureCamera(opened);
      aspectRatio =
          getDisplayDegrees(cameraId) % 180 == 0
              ? (float) size.width / size.height
              : (float) size.height / size.width;
      fitPreview();
      opened.setDisplayOrientation(getDisplayDegrees(cameraId));
      opened.setPreviewTexture(texture);
      opened.startPreview();
      startListener.accept(opened);
    } catch (IOException | RuntimeException e) {
      reportFailure(e.toString());
    }
  }

  void reportFailure(String cause) {
    LoggerFactory.getLogger(CameraPreview.class).warn("The camera failed: {}", cause);
    stopPreview();
    failureListener.run();
  }

  /** Returns the first rear camera, or 0 if the phone has none. */
  private static int selectCameraId() {
    return IntStream.range(0, Camera.getNumberOfCameras())
        .filter(cameraId -> readCameraInfo(cameraId).facing == Camera.CameraInfo.CAMERA_FACING_BACK)
        .findFirst()
        .orElse(0);
  }

  /** The activity has the display's natural orientation. A front camera's preview is mirrored. */
  private static int getDisplayDegrees(int cameraId) {
    Camera.CameraInfo info = readCameraInfo(cameraId);
    return info.facing == Camera.CameraInfo.CAMERA_FACING_BACK
        ? info.orientation
        : Math.floorMod(-info.orientation, 360);
  }

  private static Camera.CameraInfo readCameraInfo(int cameraId) {
    Camera.CameraInfo info = new Camera.CameraInfo();
    Camera.getCameraInfo(cameraId, info);
    return info;
  }

  /** Returns the size of the preview frames. */
  private Camera.Size configureCamera(Camera opened) {
    Camera.Parameters parameters = opened.getParameters();
    Camera.Size size =
        Collections.min(
            parameters.getSupportedPreviewSizes(),
            Comparator.comparingInt(
                candidate -> Math.abs(candidate.width * candidate.height - PREFERRED_PIXEL_COUNT)));
    parameters.setPreviewSize(size.width, size.height);
    Stream.of(
            Camera.Parameters.FOCUS_MODE_CONTINUOUS_PICTURE,
            Camera.Parameters.FOCUS_MODE_CONTINUOUS_VIDEO)
        .filter(parameters.getSupportedFocusModes()::contains)
        .findFirst()
        .ifPresent(parameters::setFocusMode);
    configurer.accept(parameters);
    opened.setParameters(parameters);
    return size;
  }

  private static int getPictureDegrees(int deviceDegrees) {
    Camera.CameraInfo info = readCameraInfo(selectCameraId());
    int direction = info.facing == Camera.CameraInfo.CAMERA_FACING_BACK ? 1 : -1;
    return Math.floorMod(info.orientation + direction * 90 * Math.round(deviceDegrees / 90f), 360);
  }

  /** A TextureView stretches the frames to its own shape. */
  private void fitPreview() {
    float width = Math.max(1, preview.getWidth());
    float height = Math.max(1, preview.getHeight());
    float scale = aspectRatio * height / width;
    Matrix transform = new Matrix();
    transform.setScale(Math.min(1, scale), Math.min(1, 1 / scale), width / 2, height / 2);
    preview.setTransform(transform);
  }

  /** An exception on the main thread would end the process, which also runs the device. */
  private void runIfOpen(Camera source, Runnable action) {
    try {
      if (isOpen(source)) {
        action.run();
      }
    } catch (RuntimeException e) {
      reportFailure(e.toString());
    }
  }
}
