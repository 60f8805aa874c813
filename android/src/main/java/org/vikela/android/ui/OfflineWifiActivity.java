package org.vikela.android.ui;

import android.os.Bundle;
import android.view.View;
import android.widget.TextView;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.android.LocalizedActivity;
import org.vikela.android.R;
import org.vikela.android.Requirement;
import org.vikela.android.VikelaApplication;
import org.vikela.android.radio.OfflineWifi;

/** Asks for the credentials of the networks of {@link OfflineWifi}, which no app can read. */
public final class OfflineWifiActivity extends LocalizedActivity {
  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    setContentView(R.layout.offline_wifi);
    findViewById(R.id.offline_wifi_save).setOnClickListener(view -> saveNetwork());
    findViewById(R.id.offline_wifi_settings)
        .setOnClickListener(
            view -> ExternalApps.startActivity(this, Requirement.WIFI.createSettingsIntent(this)));
    findViewById(R.id.offline_wifi_remove)
        .setOnClickListener(
            view -> {
              getOfflineWifi().removeNetworks();
              finish();
            });
    renderNetworks();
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

  private void renderNetworks() {
    List<String> ssids = getOfflineWifi().listSsids();
    if (!ssids.isEmpty()) {
      findViewById(R.id.offline_wifi_settings).setVisibility(View.VISIBLE);
      showStatus(
          OfflineWifi.needsSetup(this)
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
