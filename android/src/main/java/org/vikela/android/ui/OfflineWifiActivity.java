package org.vikela.android.ui;

import android.app.AlertDialog;
import android.os.Bundle;
import android.view.View;
import android.widget.TextView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.android.LocalizedActivity;
import org.vikela.android.R;
import org.vikela.android.Requirement;
import org.vikela.android.StatusObserver;
import org.vikela.android.VikelaApplication;
import org.vikela.android.radio.OfflineWifi;

/** Asks for the credentials of the networks of {@link OfflineWifi}, which no app can read. */
public final class OfflineWifiActivity extends LocalizedActivity {
  private final StatusObserver observer = new StatusObserver(this, this::renderNetworks);

  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    setContentView(R.layout.offline_wifi);
    findViewById(R.id.offline_wifi_save).setOnClickListener(view -> saveNetwork());
    findViewById(R.id.offline_wifi_settings)
        .setOnClickListener(
            view -> ExternalApps.startActivity(this, Requirement.WIFI.createSettingsIntent(this)));
    findViewById(R.id.offline_wifi_remove).setOnClickListener(view -> confirmRemoval());
    findViewById(R.id.offline_wifi_location)
        .setOnClickListener(
            view ->
                ExternalApps.startActivity(
                    this, Requirement.BACKGROUND_LOCATION.createSettingsIntent(this)));
    findViewById(R.id.offline_wifi_ignore)
        .setOnClickListener(view -> getOfflineWifi().ignoreUnsavedNetworks());
    observer.startObserving();
    renderNetworks();
  }

  @Override
  protected void onDestroy() {
    observer.stopObserving();
    super.onDestroy();
  }

  private void confirmRemoval() {
    List<String> ssids = getOfflineWifi().listSsids();
    if (ssids.isEmpty()) {
      removeNetworks();
      return;
    }
    new AlertDialog.Builder(this)
        .setMessage(getString(R.string.offline_wifi_confirm, String.join(", ", ssids)))
        .setPositiveButton(android.R.string.ok, (dialog, button) -> removeNetworks())
        .setNegativeButton(android.R.string.cancel, null)
        .show();
  }

  private void removeNetworks() {
    getOfflineWifi().removeNetworks();
    finish();
  }

  private void saveNetwork() {
    String ssid = this.<TextView>findViewById(R.id.offline_wifi_ssid).getText().toString();
    String passphrase =
        this.<TextView>findViewById(R.id.offline_wifi_passphrase).getText().toString();
    if (OfflineWifi.isValidNetwork(ssid, passphrase)) {
      getOfflineWifi().saveNetwork(ssid, passphrase);
      renderNetworks();
    } else {
      showStatus(getString(R.string.offline_wifi_invalid));
    }
  }

  private void renderUnsavedNetworks() {
    List<String> ssids = new ArrayList<>(getOfflineWifi().listUnsavedSsids());
    setVisible(R.id.offline_wifi_unsaved, !ssids.isEmpty());
    setVisible(R.id.offline_wifi_ignore, !ssids.isEmpty());
    boolean redacted = ssids.remove("");
    setVisible(R.id.offline_wifi_location, redacted);
    String named =
        ssids.isEmpty() ? "" : getString(R.string.offline_wifi_unsaved, String.join(", ", ssids));
    String unnamed = redacted ? getString(R.string.offline_wifi_redacted) : "";
    this.<TextView>findViewById(R.id.offline_wifi_unsaved).setText((named + " " + unnamed).trim());
  }

  private void setVisible(int viewId, boolean visible) {
    findViewById(viewId).setVisibility(visible ? View.VISIBLE : View.GONE);
  }

  private void renderNetworks() {
    renderUnsavedNetworks();
    List<String> ssids = getOfflineWifi().listSsids();
    if (!ssids.isEmpty()) {
      setVisible(R.id.offline_wifi_settings, true);
      showStatus(
          OfflineWifi.isRefused(this)
              ? getString(R.string.offline_wifi_refused)
              : getString(R.string.offline_wifi_saved, String.join(", ", ssids)));
    }
  }

  private void showStatus(String text) {
    this.<TextView>findViewById(R.id.offline_wifi_status).setText(text);
  }

  private OfflineWifi getOfflineWifi() {
    return VikelaApplication.fromContext(this).getHandset().findOfflineWifi().get();
  }
}
