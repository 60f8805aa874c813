package org.vikela.android.ui;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;
import static org.vikela.android.AppRule.waitUntil;

import android.Manifest;
import android.app.Activity;
import android.app.AlarmManager;
import android.content.ComponentName;
import android.content.Intent;
import android.net.Uri;
import android.os.SystemClock;
import android.provider.MediaStore;
import android.util.AndroidRuntimeException;
import android.view.View;
import android.view.ViewGroup;
import android.view.inputmethod.EditorInfo;
import android.webkit.WebChromeClient;
import android.webkit.WebResourceRequest;
import android.webkit.WebSettings;
import android.webkit.WebView;
import android.widget.TextView;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadows.ShadowAlarmManager;
import org.robolectric.shadows.ShadowLooper;
import org.robolectric.shadows.ShadowSystemClock;
import org.robolectric.shadows.ShadowToast;
import org.robolectric.shadows.ShadowWebView;
import org.vikela.android.AppRule;
import org.vikela.android.R;

@RunWith(RobolectricTestRunner.class)
public class WebAppTest {
  /** Fails as a WebView does while its provider is absent or being updated. */
  @Implements(WebView.class)
  public static class MissingWebView extends ShadowWebView {
    static boolean providerInstalled;

    @Implementation
    @Override
    protected WebSettings getSettings() {
      if (!providerInstalled) {
        throw new AndroidRuntimeException("Failed to load WebView provider: No WebView installed");
      }
      return super.getSettings();
    }
  }

  @Rule public final AppRule app = new AppRule();
  private ActivityController<MainActivity> controller;
  private MainActivity activity;
  private WebView view;

  @Test
  public void opensANoteOnceThePageHasItsToken() throws Exception {
    openApp("inbox/7");
    assertThat(shadowOf(view).getLastLoadedUrl()).isEqualTo(app.getEndpoint().getAppUrl());

    shadowOf(view).getWebViewClient().onPageFinished(view, "");

    assertThat(shadowOf(view).getLastLoadedUrl()).isEqualTo(app.getEndpoint().url() + "/#inbox/7");
  }

  @Test
  public void ignoresATokenInAnIntentAndLinksToOtherOrigins() throws Exception {
    openApp("token=other");
    shadowOf(view).getWebViewClient().onPageFinished(view, "");

    assertThat(shadowOf(view).getLastLoadedUrl()).isEqualTo(app.getEndpoint().getAppUrl());
    assertThat(isBlocked(app.getEndpoint().url() + "/v1/archive")).isFalse();
    assertThat(isBlocked(app.getEndpoint().url() + "0/")).isTrue();
    assertThat(isBlocked(app.getEndpoint().url() + "@example.invalid/")).isTrue();
  }

  @Test
  public void listenerOnTheUsualPortIsNotLoadedAndTheUserIsWarned() throws Exception {
    try (ServerSocket otherApp = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      app.application.apiPort = otherApp.getLocalPort();

      openApp("inbox");

      assertThat(Uri.parse(shadowOf(view).getLastLoadedUrl()).getPort())
          .isEqualTo(app.getEndpoint().url().getPort())
          .isNotEqualTo(otherApp.getLocalPort());
      assertThat(activity.<TextView>findViewById(R.id.warning).getText()).contains("Send no forms");
    }
  }

  @Test
  public void cameraPhotoReachesThePageAndIsThenDeleted() throws Exception {
    openApp("compose");
    List<Uri[]> answers = new ArrayList<>();
    shadowOf(view)
        .getWebChromeClient()
        .onShowFileChooser(view, answers::add, new CaptureParameters());
    activity.onRequestPermissionsResult(FileChooser.REQUEST_CODE, new String[0], new int[0]);
    assertThat(answers).as("without the permission").hasSize(1).containsOnlyNulls();
    shadowOf(app.application).clearNextStartedActivities();

    shadowOf(app.application).grantPermissions(Manifest.permission.CAMERA);
    shadowOf(view)
        .getWebChromeClient()
        .onShowFileChooser(view, answers::add, new CaptureParameters());
    Uri photo =
        shadowOf(activity).getNextStartedActivity().getParcelableExtra(MediaStore.EXTRA_OUTPUT);
    activity.getContentResolver().openFileDescriptor(photo, "w").close();
    activity.onActivityResult(FileChooser.REQUEST_CODE, Activity.RESULT_OK, null);

    assertThat(answers.get(1)).containsExactly(photo);
    assertThat(activity.getContentResolver().getType(photo)).isEqualTo("image/jpeg");
    assertThat(SharedFiles.getFile(activity, photo)).exists();
    suspendFor(Duration.ofMinutes(3));
    assertThat(SharedFiles.getFile(activity, photo)).doesNotExist();
  }

  @Test
  public void photoIsDeletedIfTheActivityWasRecreatedBehindTheCamera() throws Exception {
    openApp("compose");
    Uri photo = requestPhoto().getParcelableExtra(MediaStore.EXTRA_OUTPUT);
    activity = controller.recreate().get();
    suspendFor(Duration.ofMinutes(10));
    activity.getContentResolver().openFileDescriptor(photo, "w").close();

    activity.onActivityResult(FileChooser.REQUEST_CODE, Activity.RESULT_OK, null);
    suspendFor(Duration.ofMinutes(3));

    assertThat(SharedFiles.getFile(activity, photo)).doesNotExist();
  }

  /** Some camera apps also save the photo to the gallery, despite {@code EXTRA_OUTPUT}. */
  @Test
  public void photoIsNotTakenByAnotherApp() throws Exception {
    openApp("compose");

    Intent intent = requestPhoto();

    assertThat(intent.getComponent()).isEqualTo(new ComponentName(activity, CameraActivity.class));
  }

  @Test
  public void notificationOfAWithdrawalOpensTheAlerts() throws Exception {
    openApp("alerts/0a-withdrawn");

    shadowOf(view).getWebViewClient().onPageFinished(view, "");

    assertThat(shadowOf(view).getLastLoadedUrl()).endsWith("/#alerts/0a-withdrawn");
  }

  @Test
  public void keyboardIsAskedNotToLearnTheText() throws Exception {
    openApp("compose");
    EditorInfo editor = new EditorInfo();

    view.onCreateInputConnection(editor);

    assertThat(editor.imeOptions & EditorInfo.IME_FLAG_NO_PERSONALIZED_LEARNING).isNotZero();
  }

  @Test
  @Config(shadows = MissingWebView.class)
  public void missingWebViewIsExplainedUntilARetrySucceeds() throws Exception {
    MissingWebView.providerInstalled = false;
    app.enrolDevice();
    app.startDevice();

    activity = Robolectric.buildActivity(MainActivity.class).setup().get();
    ShadowLooper.idleMainLooper();

    TextView message = activity.findViewById(R.id.status_message);
    assertThat(message.isShown()).isTrue();
    assertThat(message.getText()).contains("WebView");

    MissingWebView.providerInstalled = true;
    activity.findViewById(R.id.status_action).performClick();

    assertThat(message.isShown()).isFalse();
    assertThat(activity.<ViewGroup>findViewById(R.id.content).getChildAt(1))
        .isInstanceOf(WebView.class);
  }

  @Test
  public void pdfOpensInAViewer() throws Exception {
    openApp("library");

    startDownload("/openapi.yaml", "dosage%20chart.PDF");

    Intent viewer = waitForIntent(Intent.ACTION_VIEW);
    assertThat(viewer.getType()).isEqualTo("application/pdf");
    assertThat(viewer.getData().getLastPathSegment()).isEqualTo("dosage chart.PDF");
    assertThat(SharedFiles.getFile(activity, viewer.getData()))
        .content(UTF_8)
        .contains("/v1/inbox");
  }

  @Test
  public void downloadIsSavedToTheSelectedDocumentOrReportedAsFailed() throws Exception {
    openApp("library");
    Uri document = SharedFiles.createUri(activity, "selected");

    startDownload("/openapi.yaml", "Kon%C3%A9.zip");
    assertThat(waitForIntent(Intent.ACTION_CREATE_DOCUMENT).getStringExtra(Intent.EXTRA_TITLE))
        .isEqualTo("Koné.zip");
    selectDocument(document, R.string.save_succeeded);
    assertThat(SharedFiles.getFile(activity, document)).content(UTF_8).contains("/v1/inbox");

    ((Downloads) shadowOf(view).getJavascriptInterface("VikelaAndroid")).saveBytes("note", "b2s=");
    waitForIntent(Intent.ACTION_CREATE_DOCUMENT);
    selectDocument(document, R.string.save_succeeded);
    assertThat(SharedFiles.getFile(activity, document)).hasContent("ok");

    startDownload("/v1/inbox", "unauthorized.json");
    selectDocument(document, R.string.copy_failed);
  }

  @Test
  public void backButtonEndsAFullScreenVideo() throws Exception {
    openApp("library");
    WebChromeClient client = shadowOf(view).getWebChromeClient();
    View video = new View(activity);
    client.onShowCustomView(video, client::onHideCustomView);
    assertThat(video.getParent()).isNotNull();

    activity.onBackPressed();

    assertThat(video.getParent()).isNull();
    assertThat(activity.isFinishing()).isFalse();
  }

  @Test
  public void webViewIsNotUsedAfterItsRendererHasExited() throws Exception {
    openApp("inbox");

    assertThat(shadowOf(view).getWebViewClient().onRenderProcessGone(view, null)).isTrue();
    ShadowLooper.idleMainLooper();

    assertThat(shadowOf(view).wasDestroyCalled()).isTrue();
    assertThat(shadowOf(view).wasOnPauseCalled()).isFalse();
    assertThat(view.getParent()).isNull();
  }

  private void openApp(String fragment) throws Exception {
    app.enrolDevice();
    controller =
        Robolectric.buildActivity(
                MainActivity.class, MainActivity.createIntent(app.application, fragment))
            .setup();
    activity = controller.get();
    ViewGroup content = activity.findViewById(R.id.content);
    waitUntil(() -> assertThat(content.getChildCount()).isEqualTo(2));
    view = (WebView) content.getChildAt(1);
    shadowOf(app.application).clearNextStartedActivities();
  }

  private Intent requestPhoto() {
    shadowOf(app.application).grantPermissions(Manifest.permission.CAMERA);
    shadowOf(view)
        .getWebChromeClient()
        .onShowFileChooser(view, uris -> {}, new CaptureParameters());
    return shadowOf(activity).getNextStartedActivity();
  }

  /** Runs due alarm listeners, except the radio's. A handler's delay does not count suspend. */
  private void suspendFor(Duration duration) {
    ShadowSystemClock.simulateDeepSleep(duration);
    ShadowAlarmManager alarms = shadowOf(app.application.getSystemService(AlarmManager.class));
    alarms.getScheduledAlarms().stream()
        .filter(alarm -> alarm.onAlarmListener != null)
        .filter(alarm -> !"vikela:radio".equals(alarm.getTag()))
        .filter(alarm -> alarm.getTriggerAtMs() <= SystemClock.elapsedRealtime())
        .forEach(alarms::fireAlarm);
    ShadowLooper.idleMainLooper();
  }

  private boolean isBlocked(String url) {
    Object request =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WebResourceRequest.class},
            (proxy, method, arguments) -> Uri.parse(url));
    return shadowOf(view)
        .getWebViewClient()
        .shouldOverrideUrlLoading(view, (WebResourceRequest) request);
  }

  private void startDownload(String path, String encodedName) {
    shadowOf(view)
        .getDownloadListener()
        .onDownloadStart(
            app.getEndpoint().url() + path,
            "",
            "attachment; filename*=UTF-8''" + encodedName,
            "application/octet-stream",
            0);
  }

  private void selectDocument(Uri document, int expectedMessageId) {
    ShadowToast.reset();
    activity.onActivityResult(
        DocumentSaver.REQUEST_CODE, Activity.RESULT_OK, new Intent().setData(document));
    waitUntil(() -> assertThat(ShadowToast.getTextOfLatestToast()).isNotNull());
    assertThat(ShadowToast.getTextOfLatestToast()).isEqualTo(activity.getString(expectedMessageId));
  }

  private Intent waitForIntent(String expectedAction) {
    waitUntil(() -> assertThat(shadowOf(activity).peekNextStartedActivity()).isNotNull());
    Intent intent = shadowOf(activity).getNextStartedActivity();
    assertThat(intent.getAction()).isEqualTo(expectedAction);
    return intent;
  }

  /** The parameters of {@code <input type=file accept=image/* capture>}. */
  private static final class CaptureParameters extends WebChromeClient.FileChooserParams {
    @Override
    public int getMode() {
      return MODE_OPEN;
    }

    @Override
    public String[] getAcceptTypes() {
      return new String[] {"image/*"};
    }

    @Override
    public boolean isCaptureEnabled() {
      return true;
    }

    @Override
    public CharSequence getTitle() {
      return null;
    }

    @Override
    public String getFilenameHint() {
      return null;
    }

    @Override
    public Intent createIntent() {
      return new Intent(Intent.ACTION_GET_CONTENT);
    }
  }
}
