package org.vikela.android.ui;

import android.app.Activity;
import android.content.Context;
import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.view.Menu;
import android.view.View;
import android.view.WindowManager;
import android.widget.TextView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.vikela.android.Handset;
import org.vikela.android.LocalizedActivity;
import org.vikela.android.R;
import org.vikela.android.StatusObserver;
import org.vikela.android.VikelaApplication;
import org.vikela.android.fieldtest.FieldTestActivity;
import org.vikela.android.update.UpdateActivity;
import org.vikela.runtime.server.DeviceEndpoint;

/** Shows the web app, or why the device is not running, below any warnings. */
public final class MainActivity extends LocalizedActivity {
  private static final String SETUP_SHOWN_KEY = "setup_shown";

  private final StatusObserver observer = new StatusObserver(this, this::renderState);
  private @Nullable WebApp webApp;
  private @Nullable String pendingFragment;

  /** Returns an intent that opens the web app at {@code fragment}, such as {@code inbox/7}. */
  public static Intent createIntent(Context context, String fragment) {
    // Pending intents that differ only in their extras are the same one, so this is the data.
    return new Intent(context, MainActivity.class)
        .setData(Uri.fromParts("vikela", "app", fragment));
  }

  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    // Keeps notes out of screenshots and of the thumbnails that Android saves for recent apps.
    getWindow().addFlags(WindowManager.LayoutParams.FLAG_SECURE);
    setContentView(R.layout.main);
    findViewById(R.id.warning).setOnClickListener(view -> openScreen(SetupActivity.class));
    if (savedState == null) {
      readFragment(getIntent());
    }
    if (!getPreferences(MODE_PRIVATE).getBoolean(SETUP_SHOWN_KEY, false)) {
      getPreferences(MODE_PRIVATE).edit().putBoolean(SETUP_SHOWN_KEY, true).apply();
      openScreen(SetupActivity.class);
    }
  }

  @Override
  public boolean onCreateOptionsMenu(Menu menu) {
    new LanguagePicker(this).addSubMenu(menu);
    menu.add(R.string.setup_title).setIntent(new Intent(this, SetupActivity.class));
    if (getHandset().findOfflineWifi().isPresent()) {
      menu.add(R.string.offline_wifi_title).setIntent(new Intent(this, OfflineWifiActivity.class));
    }
    menu.add(R.string.odk_title).setIntent(new Intent(this, OdkActivity.class));
    menu.add(R.string.update_title).setIntent(new Intent(this, UpdateActivity.class));
    menu.add(R.string.field_title).setIntent(new Intent(this, FieldTestActivity.class));
    return true;
  }

  @Override
  protected void onNewIntent(Intent intent) {
    super.onNewIntent(intent);
    readFragment(intent);
  }

  @Override
  protected void onResume() {
    super.onResume();
    VikelaApplication.fromContext(this).wakeDevice();
    observer.startObserving();
    getHandset().refreshRequirements();
    if (webApp != null) {
      webApp.resumePage();
    }
    renderState();
  }

  @Override
  protected void onPause() {
    observer.stopObserving();
    if (webApp != null) {
      webApp.pausePage();
    }
    super.onPause();
  }

  @Override
  protected void onDestroy() {
    destroyWebApp();
    super.onDestroy();
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement needs API 33 and an opt-in in the manifest.
  public void onBackPressed() {
    if (webApp == null || !webApp.navigateBack()) {
      super.onBackPressed();
    }
  }

  @Override
  protected void onActivityResult(int requestCode, int resultCode, @Nullable Intent data) {
    if (requestCode == FileChooser.REQUEST_CODE) {
      // An activity that was recreated behind the camera does not know the photo's URI.
      SharedFiles.scheduleDeletionOfAll(this);
    }
    if (webApp != null) {
      webApp.handleActivityResult(
          requestCode, resultCode == RESULT_OK, data == null ? null : data.getData());
    }
  }

  @Override
  public void onRequestPermissionsResult(int requestCode, String[] permissions, int[] results) {
    if (webApp != null) {
      webApp.handlePermissionResult();
    }
  }

  private void readFragment(Intent intent) {
    pendingFragment = intent.getData() == null ? null : intent.getData().getFragment();
  }

  private void renderState() {
    Handset handset = getHandset();
    Handset.State state = handset.getState();
    String portWarning = handset.isApiPortTaken() ? getString(R.string.port_warning) : "";
    showText(R.id.warning, (handset.formatWarnings() + " " + portWarning).trim());
    findViewById(R.id.status)
        .setVisibility(state == Handset.State.RUNNING ? View.GONE : View.VISIBLE);
    showText(R.id.status_message, getString(state.getMessageId()));
    showText(R.id.status_detail, handset.getFailure());
    switch (state) {
      case KEY_MISSING ->
          showAction(R.string.recovery_title, () -> openScreen(RecoveryActivity.class));
      case FAILED -> showAction(R.string.try_again, handset::wakeDevice);
      case NOT_ENROLLED ->
          showAction(R.string.enrolment_title, () -> openScreen(EnrolmentActivity.class));
      case STARTING, RUNNING -> showText(R.id.status_action, "");
    }
    if (webApp == null) {
      handset.findEndpoint().ifPresent(this::createWebApp);
    }
    if (webApp != null) {
      // The web app marks a machine translation itself.
      Objects.requireNonNull(getActionBar()).setSubtitle(null);
    }
    if (webApp != null && pendingFragment != null) {
      webApp.openFragment(pendingFragment);
      pendingFragment = null;
    }
  }

  /** An exception on the main thread would end the process, which also runs the device. */
  private void createWebApp(DeviceEndpoint endpoint) {
    try {
      webApp = new WebApp(this, findViewById(R.id.content), endpoint, this::restartWebApp);
    } catch (RuntimeException e) {
      // The exception's type depends on how much of the provider had loaded.
      LoggerFactory.getLogger(MainActivity.class).error("The WebView was not created", e);
      findViewById(R.id.status).setVisibility(View.VISIBLE);
      showText(R.id.status_message, getString(R.string.webview_missing));
      showText(R.id.status_detail, e.toString());
      showAction(R.string.try_again, this::renderState);
    }
  }

  private void restartWebApp() {
    destroyWebApp();
    recreate();
  }

  private void destroyWebApp() {
    if (webApp != null) {
      webApp.destroyPage();
      webApp = null;
    }
  }

  private void showAction(int labelId, Runnable action) {
    showText(R.id.status_action, getString(labelId));
    findViewById(R.id.status_action).setOnClickListener(view -> action.run());
  }

  private void showText(int viewId, String text) {
    TextView view = findViewById(viewId);
    view.setText(text);
    view.setVisibility(text.isEmpty() ? View.GONE : View.VISIBLE);
  }

  private void openScreen(Class<? extends Activity> screen) {
    startActivity(new Intent(this, screen));
  }

  private Handset getHandset() {
    return VikelaApplication.fromContext(this).getHandset();
  }
}
