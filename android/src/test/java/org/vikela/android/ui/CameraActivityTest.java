package org.vikela.android.ui;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.content.Intent;
import android.graphics.Bitmap;
import android.graphics.SurfaceTexture;
import android.hardware.Camera;
import android.net.Uri;
import android.provider.MediaStore;
import android.view.OrientationEventListener;
import android.view.TextureView;
import android.view.WindowManager;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.time.Duration;
import org.junit.Before;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.annotation.RealObject;
import org.robolectric.shadows.ShadowCamera;
import org.robolectric.shadows.ShadowLooper;
import org.vikela.android.R;

@RunWith(RobolectricTestRunner.class)
@Config(shadows = CameraActivityTest.FakeCamera.class)
@SuppressWarnings("deprecation") // CameraPreview uses android.hardware.Camera.
public class CameraActivityTest {
  /** Gives the test the latest camera, and the callback for its picture. */
  @Implements(Camera.class)
  public static class FakeCamera extends ShadowCamera {
    static Camera latest;
    static Camera.PictureCallback jpegCallback;
    static Camera.AutoFocusCallback focusCallback;
    static boolean failing;

    @RealObject private Camera camera;

    @Implementation
    @Override
    protected Camera.Parameters getParameters() {
      latest = camera;
      Camera.Parameters parameters = super.getParameters();
      parameters.set("preview-size-values", "1024x768");
      parameters.set("picture-size-values", "4000x3000,1600x1200,1280x720,640x480");
      return parameters;
    }

    @Implementation
    @Override
    protected void autoFocus(Camera.AutoFocusCallback callback) {
      super.autoFocus(callback);
      focusCallback = callback;
    }

    @Implementation
    @Override
    protected void takePicture(
        Camera.ShutterCallback shutter, Camera.PictureCallback raw, Camera.PictureCallback jpeg) {
      if (failing) {
        throw new IllegalStateException("takePicture failed");
      }
      jpegCallback = jpeg;
    }
  }

  private final Uri output =
      SharedFiles.createUri(RuntimeEnvironment.getApplication(), "photo.jpg");
  private ActivityController<CameraActivity> controller;
  private CameraActivity activity;

  @Before
  public void openScreen() {
    FakeCamera.failing = false;
    FakeCamera.jpegCallback = null;
    Camera.CameraInfo info = new Camera.CameraInfo();
    info.orientation = 90;
    ShadowCamera.addCameraInfo(0, info);
    controller =
        Robolectric.buildActivity(
                CameraActivity.class, new Intent().putExtra(MediaStore.EXTRA_OUTPUT, output))
            .setup();
    activity = controller.get();
    provideSurface();
  }

  @Test
  public void onlyTheAcceptedPhotoIsWrittenToThePrivateFile() {
    takePhoto(10);
    clickButton(R.id.camera_retake);
    provideSurface();
    byte[] expected = takePhoto(20);
    controller.pause().resume();
    assertThat(SharedFiles.getFile(activity, output)).doesNotExist();

    clickButton(R.id.camera_accept);

    assertThat(SharedFiles.getFile(activity, output)).hasBinaryContent(expected);
    assertThat(shadowOf(activity).getResultCode()).isEqualTo(Activity.RESULT_OK);
    assertThat(shadowOf(FakeCamera.latest).isReleased()).isTrue();
    assertThat(activity.getWindow().getAttributes().flags & WindowManager.LayoutParams.FLAG_SECURE)
        .isNotZero();
  }

  @Test
  public void pictureHasThePreviewsShapeAndThePhonesOrientation() {
    activity.setDeviceDegrees(100);
    activity.setDeviceDegrees(OrientationEventListener.ORIENTATION_UNKNOWN);

    clickButton(R.id.camera_take);

    assertThat(FakeCamera.latest.getParameters().get("picture-size")).isEqualTo("1600x1200");
    assertThat(FakeCamera.latest.getParameters().get("rotation")).isEqualTo("180");
  }

  @Test
  public void failedCaptureShowsAMessageAndCanBeRepeated() {
    FakeCamera.failing = true;
    clickButton(R.id.camera_take);
    shadowOf(FakeCamera.latest).invokeAutoFocusCallback(true, FakeCamera.latest);
    assertThat(activity.findViewById(R.id.camera_failure).isShown()).isTrue();

    FakeCamera.failing = false;
    clickButton(R.id.camera_retake);
    provideSurface();
    takePhoto(10);

    assertThat(activity.findViewById(R.id.camera_photo).isShown()).isTrue();
  }

  @Test
  public void failedWriteReturnsNoPhoto() {
    takePhoto(10);
    assertThat(SharedFiles.getFile(activity, output).mkdir()).isTrue();

    clickButton(R.id.camera_accept);

    assertThat(activity.findViewById(R.id.camera_failure).isShown()).isTrue();
    assertThat(shadowOf(activity).getResultCode()).isEqualTo(Activity.RESULT_CANCELED);
  }

  @Test
  public void photoCanBeAcceptedAgainAfterAFailedWrite() {
    byte[] expected = takePhoto(10);
    File file = SharedFiles.getFile(activity, output);
    assertThat(file.mkdir()).isTrue();
    clickButton(R.id.camera_accept);

    controller.pause();
    // Android deletes cache directories when the user frees storage.
    assertThat(file.delete() && file.getParentFile().delete()).isTrue();
    controller.resume();
    clickButton(R.id.camera_accept);

    assertThat(file).hasBinaryContent(expected);
    assertThat(shadowOf(activity).getResultCode()).isEqualTo(Activity.RESULT_OK);
  }

  @Test
  public void focusTimeoutTakesThePhotoOnce() {
    clickButton(R.id.camera_take);

    ShadowLooper.shadowMainLooper().idleFor(Duration.ofSeconds(6));
    assertThat(FakeCamera.jpegCallback).isNotNull();

    FakeCamera.jpegCallback = null;
    shadowOf(FakeCamera.latest).invokeAutoFocusCallback(true, FakeCamera.latest);
    assertThat(FakeCamera.jpegCallback).isNull();
  }

  @Test
  public void captureTimeoutOffersARetry() {
    clickButton(R.id.camera_take);
    shadowOf(FakeCamera.latest).invokeAutoFocusCallback(true, FakeCamera.latest);

    ShadowLooper.shadowMainLooper().idleFor(Duration.ofMinutes(1));

    clickButton(R.id.camera_retake);
    provideSurface();
    takePhoto(10);
    ShadowLooper.shadowMainLooper().idleFor(Duration.ofMinutes(1));
    assertThat(activity.findViewById(R.id.camera_accept).isShown()).isTrue();
  }

  @Test
  public void failedContinuousFocusStartsOneFullFocusCycle() {
    Camera.Parameters parameters = FakeCamera.latest.getParameters();
    shadowOf(parameters).setSupportedFocusModes("auto", "continuous-video");
    parameters.setFocusMode("continuous-video");
    clickButton(R.id.camera_take);

    shadowOf(FakeCamera.latest).invokeAutoFocusCallback(false, FakeCamera.latest);
    assertThat(FakeCamera.jpegCallback).isNull();
    assertThat(FakeCamera.latest.getParameters().getFocusMode()).isEqualTo("auto");

    FakeCamera.focusCallback.onAutoFocus(false, FakeCamera.latest);
    assertThat(FakeCamera.jpegCallback).isNotNull();
  }

  @Test
  public void leavingTheScreenWhileFocusingReleasesTheCamera() {
    clickButton(R.id.camera_take);

    controller.pause();
    shadowOf(FakeCamera.latest).invokeAutoFocusCallback(true, FakeCamera.latest);

    assertThat(shadowOf(FakeCamera.latest).isReleased()).isTrue();
    assertThat(FakeCamera.jpegCallback).isNull();
  }

  private void provideSurface() {
    TextureView preview = activity.findViewById(R.id.camera_preview);
    preview.getSurfaceTextureListener().onSurfaceTextureAvailable(new SurfaceTexture(0), 240, 320);
  }

  private byte[] takePhoto(int sidePx) {
    ByteArrayOutputStream jpeg = new ByteArrayOutputStream();
    Bitmap.createBitmap(sidePx, sidePx, Bitmap.Config.RGB_565)
        .compress(Bitmap.CompressFormat.JPEG, 90, jpeg);
    clickButton(R.id.camera_take);
    shadowOf(FakeCamera.latest).invokeAutoFocusCallback(true, FakeCamera.latest);
    FakeCamera.jpegCallback.onPictureTaken(jpeg.toByteArray(), FakeCamera.latest);
    return jpeg.toByteArray();
  }

  private void clickButton(int viewId) {
    assertThat(activity.findViewById(viewId).isShown()).isTrue();
    activity.findViewById(viewId).performClick();
  }
}
