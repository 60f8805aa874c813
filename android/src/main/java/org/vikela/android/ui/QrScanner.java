package org.vikela.android.ui;

import android.hardware.Camera;
import android.os.Handler;
import android.os.Looper;
import android.view.TextureView;
import com.google.zxing.BinaryBitmap;
import com.google.zxing.PlanarYUVLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Shows the camera in a view, and decodes one QR code. Its methods and listeners run on the main
 * thread.
 */
@SuppressWarnings("deprecation") // Camera2 needs far more code for the same preview frames.
final class QrScanner {
  private final CameraPreview preview;
  private final Consumer<String> textListener;
  private final Handler mainHandler = new Handler(Looper.getMainLooper());

  QrScanner(TextureView view, Consumer<String> textListener, Runnable failureListener) {
    this.textListener = textListener;
    preview =
        new CameraPreview(
            view,
            parameters -> {},
            camera -> requestFrame(camera, camera.getParameters().getPreviewSize()),
            failureListener);
  }

  void startScan() {
    preview.startPreview();
  }

  void stopScan() {
    preview.stopPreview();
  }

  private void requestFrame(Camera source, Camera.Size size) {
    source.setOneShotPreviewCallback(
        (frame, unused) ->
            DaemonThreads.startThread(
                "qr-decoder",
                () -> {
                  String text = decodeFrame(frame, size);
                  mainHandler.post(() -> handleResult(source, size, text));
                }));
  }

  private void handleResult(Camera source, Camera.Size size, @Nullable String text) {
    if (!preview.isOpen(source)) {
      return;
    }
    if (text == null) {
      requestFrame(source, size);
    } else {
      stopScan();
      textListener.accept(text);
    }
  }

  /** Returns the text of a QR code in an NV21 {@code frame}, or null if it has none. */
  private static @Nullable String decodeFrame(byte @Nullable [] frame, Camera.Size size) {
    if (frame == null || frame.length < size.width * size.height) {
      return null;
    }
    PlanarYUVLuminanceSource luminance =
        new PlanarYUVLuminanceSource(
            frame, size.width, size.height, 0, 0, size.width, size.height, false);
    try {
      return new QRCodeReader().decode(new BinaryBitmap(new HybridBinarizer(luminance))).getText();
    } catch (ReaderException e) {
      return null;
    }
  }
}
