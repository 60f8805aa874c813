package org.vikela.android.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.net.ConnectivityManager;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.wifi.WifiManager;
import android.net.wifi.WifiNetworkSuggestion;
import android.widget.TextView;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.shadows.ShadowConnectivityManager;
import org.robolectric.shadows.ShadowLooper;
import org.robolectric.shadows.ShadowNetwork;
import org.robolectric.shadows.ShadowNetworkCapabilities;
import org.robolectric.shadows.ShadowWifiManager;
import org.vikela.android.AppRule;
import org.vikela.android.R;
import org.vikela.android.ui.OfflineWifiActivity;
import org.vikela.core.testing.ExpectedFailure;

/** See journal/android-offline-wifi-not-rejoined.md for the platform's behaviour. */
@RunWith(RobolectricTestRunner.class)
@Config(
    sdk = {29, 34},
    shadows = OfflineWifiTest.Suggestions.class)
public class OfflineWifiTest {
  /** Keeps a suggestion disabled until its removal, which is the platform's strictest case. */
  @Implements(WifiManager.class)
  public static class Suggestions extends ShadowWifiManager {
    final Map<WifiNetworkSuggestion, Boolean> enabledBySuggestion = new ConcurrentHashMap<>();
    boolean disallowed;

    @Implementation
    @Override
    protected int addNetworkSuggestions(List<WifiNetworkSuggestion> suggestions) {
      if (disallowed) {
        return WifiManager.STATUS_NETWORK_SUGGESTIONS_ERROR_APP_DISALLOWED;
      }
      suggestions.forEach(suggestion -> enabledBySuggestion.putIfAbsent(suggestion, true));
      return WifiManager.STATUS_NETWORK_SUGGESTIONS_SUCCESS;
    }

    @Implementation
    protected int removeNetworkSuggestions(List<WifiNetworkSuggestion> suggestions) {
      enabledBySuggestion
          .keySet()
          .removeIf(known -> suggestions.isEmpty() || suggestions.contains(known));
      return WifiManager.STATUS_NETWORK_SUGGESTIONS_SUCCESS;
    }
  }

  private static final String DESCRIPTION = "the phone can rejoin the network";
  private static final String PASSPHRASE = "maseno 2027";

  @Rule public final AppRule app = new AppRule();
  private final Suggestions wifi =
      Shadow.extract(app.application.getSystemService(WifiManager.class));
  private final ShadowConnectivityManager connectivity =
      shadowOf(app.application.getSystemService(ConnectivityManager.class));
  private final Network network = ShadowNetwork.newInstance(1);

  @Before
  public void startDevice() throws IOException {
    connectivity.clearAllNetworks();
    app.meetRequirements();
    app.enrolDevice();
    app.startDevice();
  }

  @Test
  public void savedNetworkCanBeRejoinedAfterEachVisit() {
    saveNetwork("clinic", PASSPHRASE);

    for (int visitIndex = 0; visitIndex < 3; visitIndex++) {
      joinNetwork(false);
      advanceTime(Duration.ofMinutes(6));
      app.startDevice();
      assertThat(canRejoin()).as("renewal, which would disconnect").isFalse();
      leaveNetwork();
      assertThat(canRejoin()).isTrue();
    }
  }

  @Test
  public void renewalAfterAQuickDisconnectionWaitsForALaterWake() {
    saveNetwork("clinic", PASSPHRASE);
    for (int visitIndex = 0; visitIndex < 2; visitIndex++) {
      joinNetwork(false);
      leaveNetwork();
    }
    assertThat(canRejoin()).isFalse();

    advanceTime(Duration.ofMinutes(6));
    app.startDevice();

    assertThat(canRejoin()).isTrue();
  }

  @Test
  public void networkThatWasLeftWithNoProcessIsRenewedAtTheStart() {
    saveNetwork("clinic", PASSPHRASE);
    saveNetwork("hospital", "");
    joinNetwork(false);
    app.application.endProcess();
    leaveNetwork();

    app.startDevice();

    assertThat(wifi.enabledBySuggestion.values()).containsExactly(true, true);
  }

  @Test
  public void onlyANetworkWithoutInternetCausesAWarningUntilItIsSaved() {
    joinNetwork(true);
    advanceTime(Duration.ofMinutes(1));
    leaveNetwork();
    assertThat(app.application.getHandset().formatWarnings()).isEmpty();

    joinNetwork(false);
    advanceTime(Duration.ofMinutes(1));
    app.application.endProcess();
    assertThat(app.application.getHandset().formatWarnings()).contains("may not rejoin");

    assertThat(saveNetwork("clinic", PASSPHRASE)).contains("Saved: clinic.");
    assertThat(app.application.getHandset().formatWarnings()).isEmpty();
  }

  @Test
  public void invalidCredentialsAndARefusalAreReported() {
    assertThat(saveNetwork("", PASSPHRASE)).contains("Enter a name");
    assertThat(saveNetwork("clinic", "short")).contains("8 to 63");
    assertThat(saveNetwork("clinic", "santé 2027")).contains("no accents");
    assertThat(wifi.enabledBySuggestion).isEmpty();

    wifi.disallowed = true;

    assertThat(saveNetwork("clinic", PASSPHRASE)).contains("Wi-Fi control");
    assertThat(app.application.getHandset().formatWarnings()).contains("may not rejoin");
  }

  /** No app can read or enable a network that the user saved in Android's settings. */
  @Test
  public void networkWhoseCredentialsTheAppLacksCanBeRejoined() throws Throwable {
    joinNetwork(false);
    leaveNetwork();

    ExpectedFailure.verifyFailure(
        DESCRIPTION, () -> assertThat(canRejoin()).as(DESCRIPTION).isTrue());
  }

  /** Returns the status that the screen shows. */
  private static String saveNetwork(String ssid, String passphrase) {
    Activity screen = Robolectric.buildActivity(OfflineWifiActivity.class).setup().get();
    screen.<TextView>findViewById(R.id.offline_wifi_ssid).setText(ssid);
    screen.<TextView>findViewById(R.id.offline_wifi_passphrase).setText(passphrase);
    screen.findViewById(R.id.offline_wifi_save).performClick();
    return screen.<TextView>findViewById(R.id.offline_wifi_status).getText().toString();
  }

  private boolean canRejoin() {
    return wifi.enabledBySuggestion.getOrDefault(
        new WifiNetworkSuggestion.Builder().setSsid("clinic").setWpa2Passphrase(PASSPHRASE).build(),
        false);
  }

  private void joinNetwork(boolean hasInternet) {
    NetworkCapabilities capabilities = ShadowNetworkCapabilities.newInstance();
    shadowOf(capabilities).addTransportType(NetworkCapabilities.TRANSPORT_WIFI);
    connectivity.addNetwork(network, null);
    reportCapabilities(capabilities);
    if (hasInternet) {
      shadowOf(capabilities).addCapability(NetworkCapabilities.NET_CAPABILITY_VALIDATED);
      reportCapabilities(capabilities);
    } else {
      wifi.enabledBySuggestion.replaceAll((suggestion, enabled) -> false);
    }
  }

  private void reportCapabilities(NetworkCapabilities capabilities) {
    connectivity.setNetworkCapabilities(network, capabilities);
    connectivity
        .getNetworkCallbacks()
        .forEach(callback -> callback.onCapabilitiesChanged(network, capabilities));
  }

  private void leaveNetwork() {
    connectivity.clearAllNetworks();
    connectivity.getNetworkCallbacks().forEach(callback -> callback.onLost(network));
  }

  private static void advanceTime(Duration duration) {
    ShadowLooper.shadowMainLooper().idleFor(duration);
  }
}
