package org.vikela.android.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.app.AlertDialog;
import android.app.AppOpsManager;
import android.content.Context;
import android.net.ConnectivityManager;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.wifi.ScanResult;
import android.net.wifi.SupplicantState;
import android.net.wifi.WifiManager;
import android.net.wifi.WifiNetworkSuggestion;
import android.os.Build;
import android.os.Process;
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
import org.robolectric.shadows.ShadowAlertDialog;
import org.robolectric.shadows.ShadowConnectivityManager;
import org.robolectric.shadows.ShadowLooper;
import org.robolectric.shadows.ShadowNetwork;
import org.robolectric.shadows.ShadowNetworkCapabilities;
import org.robolectric.shadows.ShadowWifiInfo;
import org.robolectric.shadows.ShadowWifiManager;
import org.vikela.android.AppRule;
import org.vikela.android.R;
import org.vikela.android.ui.OfflineWifiActivity;

/** See journal/bugs/android-offline-wifi-not-rejoined.md for the platform's behaviour. */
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
    int removedCount;

    @Implementation
    @Override
    protected int addNetworkSuggestions(List<WifiNetworkSuggestion> suggestions) {
      if (disallowed) {
        return WifiManager.STATUS_NETWORK_SUGGESTIONS_ERROR_APP_DISALLOWED;
      }
      if (Build.VERSION.SDK_INT == 29
          && suggestions.stream().anyMatch(enabledBySuggestion::containsKey)) {
        return WifiManager.STATUS_NETWORK_SUGGESTIONS_ERROR_ADD_DUPLICATE;
      }
      suggestions.forEach(suggestion -> enabledBySuggestion.putIfAbsent(suggestion, true));
      return WifiManager.STATUS_NETWORK_SUGGESTIONS_SUCCESS;
    }

    @Implementation
    protected int removeNetworkSuggestions(List<WifiNetworkSuggestion> suggestions) {
      int previousCount = enabledBySuggestion.size();
      enabledBySuggestion
          .keySet()
          .removeIf(known -> suggestions.isEmpty() || suggestions.contains(known));
      removedCount += previousCount - enabledBySuggestion.size();
      return WifiManager.STATUS_NETWORK_SUGGESTIONS_SUCCESS;
    }
  }

  private static final String WPA2_CAPABILITIES = "[WPA2-PSK-CCMP][ESS]";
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

  @Test
  public void wakeDuringAssociationRemovesNoSuggestion() {
    saveNetwork("clinic", PASSPHRASE);
    app.application.endProcess();

    for (SupplicantState state : List.of(SupplicantState.ASSOCIATING, SupplicantState.COMPLETED)) {
      getConnectionInfo().setSupplicantState(state);
      app.startDevice();
    }
    assertThat(wifi.removedCount).isZero();

    getConnectionInfo().setSupplicantState(SupplicantState.DISCONNECTED);
    app.startDevice();
    assertThat(wifi.removedCount).isOne();
  }

  @Test
  public void savingWhileConnectedRemovesOnlyAChangedNetwork() {
    saveNetwork("clinic", PASSPHRASE);
    joinNetwork(true);

    saveNetwork("clinic", PASSPHRASE);
    assertThat(saveNetwork("hospital", "")).contains("Saved: clinic, hospital.");
    assertThat(wifi.removedCount).isZero();

    saveNetwork("hospital", PASSPHRASE);
    assertThat(wifi.removedCount).isOne();
    assertThat(wifi.enabledBySuggestion).hasSize(2);
  }

  @Test
  public void declinedPromptCausesAWarningUntilWifiControlIsAllowed() {
    saveNetwork("clinic", PASSPHRASE);

    setWifiControlMode(AppOpsManager.MODE_IGNORED);
    assertThat(app.application.getHandset().formatWarnings()).contains("may not rejoin");

    setWifiControlMode(AppOpsManager.MODE_ALLOWED);
    assertThat(app.application.getHandset().formatWarnings()).isEmpty();
    assertThat(canRejoin()).isTrue();
  }

  @Test
  public void removalOfSavedNetworksRequiresConfirmation() {
    saveNetwork("clinic", PASSPHRASE);
    Activity screen = Robolectric.buildActivity(OfflineWifiActivity.class).setup().get();

    screen.findViewById(R.id.offline_wifi_remove).performClick();
    assertThat(canRejoin()).isTrue();

    ShadowAlertDialog.getLatestAlertDialog().getButton(AlertDialog.BUTTON_POSITIVE).performClick();
    advanceTime(Duration.ZERO);
    assertThat(wifi.enabledBySuggestion).isEmpty();
  }

  /** The network is open, since an app can read a connection's SSID but never its passphrase. */
  @Test
  public void networkWhoseCredentialsTheAppLacksCanBeRejoined() {
    visitNetwork("hospital", WPA2_CAPABILITIES);
    visitNetwork("clinic", "[ESS]");

    assertThat(wifi.enabledBySuggestion)
        .containsExactly(
            Map.entry(new WifiNetworkSuggestion.Builder().setSsid("clinic").build(), true));

    ignoreNetworks();
    assertThat(wifi.enabledBySuggestion).isEmpty();
  }

  @Test
  public void eachNetworkCausesAWarningUntilItIsSavedOrIgnored() {
    saveNetwork("clinic", PASSPHRASE);
    visitNetwork("clinic", WPA2_CAPABILITIES);
    assertThat(app.application.getHandset().formatWarnings()).isEmpty();

    visitNetwork("hospital", WPA2_CAPABILITIES);
    visitNetwork("printer", WPA2_CAPABILITIES);
    app.application.endProcess();
    assertThat(app.application.getHandset().formatWarnings()).contains("may not rejoin");
    saveNetwork("hospitl", PASSPHRASE);
    assertThat(getUnsavedText()).contains("hospital, printer");
    saveNetwork("hospital", PASSPHRASE);
    assertThat(getUnsavedText()).contains("printer").doesNotContain("hospital");

    ignoreNetworks();
    visitNetwork("printer", WPA2_CAPABILITIES);
    assertThat(app.application.getHandset().formatWarnings()).isEmpty();
    assertThat(canRejoin()).isTrue();

    visitNetwork("dispensary", WPA2_CAPABILITIES);
    assertThat(app.application.getHandset().formatWarnings()).contains("may not rejoin");
  }

  @Test
  public void networkWithARedactedSsidCausesAWarningUntilAnSsidIsReadable() {
    saveNetwork("clinic", PASSPHRASE);

    joinNetwork(false);
    leaveNetwork();
    assertThat(app.application.getHandset().formatWarnings()).contains("may not rejoin");
    assertThat(getUnsavedText()).contains("Location");

    visitNetwork("clinic", WPA2_CAPABILITIES);
    assertThat(app.application.getHandset().formatWarnings()).isEmpty();
  }

  @Test
  public void warningOfTheFormerPreferencesIsMigrated() {
    app.application.endProcess();
    app.application
        .getSharedPreferences("offline_wifi", Context.MODE_PRIVATE)
        .edit()
        .putBoolean("detected", true)
        .commit();
    assertThat(app.application.getHandset().formatWarnings()).contains("may not rejoin");

    saveNetwork("clinic", PASSPHRASE);
    app.application.endProcess();
    assertThat(app.application.getHandset().formatWarnings()).isEmpty();
  }

  @SuppressWarnings("deprecation") // The replacement of ScanResult.SSID needs API 33.
  private void visitNetwork(String ssid, String capabilities) {
    ScanResult result = Shadow.newInstanceOf(ScanResult.class);
    result.SSID = ssid;
    result.capabilities = capabilities;
    wifi.setScanResults(List.of(result));
    getConnectionInfo().setSSID(ssid);
    joinNetwork(false);
    advanceTime(Duration.ofMinutes(6));
    getConnectionInfo().setSSID("");
    leaveNetwork();
  }

  private static String getUnsavedText() {
    Activity screen = Robolectric.buildActivity(OfflineWifiActivity.class).setup().get();
    return screen.<TextView>findViewById(R.id.offline_wifi_unsaved).getText().toString();
  }

  private static void ignoreNetworks() {
    Activity screen = Robolectric.buildActivity(OfflineWifiActivity.class).setup().get();
    screen.findViewById(R.id.offline_wifi_ignore).performClick();
  }

  @SuppressWarnings("deprecation") // No Network exists during association.
  private ShadowWifiInfo getConnectionInfo() {
    return shadowOf(app.application.getSystemService(WifiManager.class).getConnectionInfo());
  }

  /** Android discards the suggestions of an app that loses this operation. */
  private void setWifiControlMode(int mode) {
    wifi.disallowed = mode != AppOpsManager.MODE_ALLOWED;
    wifi.enabledBySuggestion.clear();
    shadowOf(app.application.getSystemService(AppOpsManager.class))
        .setMode(
            "android:change_wifi_state", Process.myUid(), app.application.getPackageName(), mode);
    advanceTime(Duration.ZERO);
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
