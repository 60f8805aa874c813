package org.vikela.android.radio;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.app.AppOpsManager;
import android.content.Context;
import android.content.SharedPreferences;
import android.net.ConnectivityManager;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.net.wifi.SupplicantState;
import android.net.wifi.WifiInfo;
import android.net.wifi.WifiManager;
import android.net.wifi.WifiNetworkSuggestion;
import android.os.Handler;
import android.os.Looper;
import android.os.SystemClock;
import java.io.Closeable;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.android.RequiresApi;

/**
 * Has Android rejoin Wi-Fi networks without Internet access. Android disables such a network once
 * the user has selected it, and no app can enable it. This class supplies its credentials as the
 * app's own suggestion instead. Thread-safe.
 */
@RequiresApi(29)
public final class OfflineWifi extends ConnectivityManager.NetworkCallback implements Closeable {
  private static final String DETECTED_KEY = "detected";
  private static final String CONFIGURED_KEY = "configured";
  private static final String REFUSED_KEY = "refused";
  private static final int MAX_SSID_BYTES = 32;
  private static final long VALIDATION_TIMEOUT_MILLIS = TimeUnit.SECONDS.toMillis(20);

  /** Bounds the rate of reconnections on a phone that leaves each unvalidated network at once. */
  private static final long MIN_RENEWAL_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /** The app operation that Android revokes when the user declines the app's suggestions. */
  private static final String WIFI_CONTROL_OPERATION = "android:change_wifi_state";

  /** The states during association and DHCP, when no {@link Network} is available yet. */
  private static final Set<SupplicantState> JOINING_STATES =
      EnumSet.range(SupplicantState.AUTHENTICATING, SupplicantState.COMPLETED);

  private final Context context;
  private final @Nullable WifiManager wifi;
  private final AppOpsManager appOps;
  private final ConnectivityManager connectivity;
  private final SharedPreferences passphrasesBySsid;
  private final Runnable changeListener;
  private final Handler handler = new Handler(Looper.getMainLooper());
  private final AppOpsManager.OnOpChangedListener wifiControlListener =
      (operation, packageName) -> handler.post(this::addSuggestions);

  /** Whether each connected network has ever had Internet access. Used on the main thread only. */
  private final Map<Network, Boolean> validatedByNetwork = new HashMap<>();

  private boolean renewalPending = true;
  private long nextRenewalMillis;

  /** {@code changeListener} runs when the result of {@link #needsSetup} may have changed. */
  public OfflineWifi(Context context, Runnable changeListener) {
    this.context = context;
    this.changeListener = changeListener;
    passphrasesBySsid = context.getSharedPreferences("wifi_networks", Context.MODE_PRIVATE);
    wifi = context.getSystemService(WifiManager.class);
    appOps = Objects.requireNonNull(context.getSystemService(AppOpsManager.class));
    appOps.startWatchingMode(WIFI_CONTROL_OPERATION, context.getPackageName(), wifiControlListener);
    connectivity = Objects.requireNonNull(context.getSystemService(ConnectivityManager.class));
    connectivity.registerNetworkCallback(
        new NetworkRequest.Builder().addTransportType(NetworkCapabilities.TRANSPORT_WIFI).build(),
        this,
        handler);
  }

  /**
   * Returns whether Android refuses the suggestions, or the phone has been on a network without
   * Internet access and the user has neither saved one nor declined to.
   */
  public static boolean needsSetup(Context context) {
    SharedPreferences flags = getFlags(context);
    return flags.getBoolean(REFUSED_KEY, false)
        || (flags.getBoolean(DETECTED_KEY, false) && !flags.getBoolean(CONFIGURED_KEY, false));
  }

  /** An empty {@code passphrase} stands for an open network. */
  public static boolean isValidNetwork(String ssid, String passphrase) {
    return !ssid.isEmpty()
        && ssid.getBytes(UTF_8).length <= MAX_SSID_BYTES
        && passphrase.matches("([ -~]{8,63})?");
  }

  public List<String> listSsids() {
    return passphrasesBySsid.getAll().keySet().stream().sorted().collect(Collectors.toList());
  }

  /** Adds a network that {@link #isValidNetwork} accepts, or replaces its passphrase. */
  public synchronized void saveNetwork(String ssid, String passphrase) {
    if (!passphrase.equals(passphrasesBySsid.getString(ssid, passphrase))) {
      removeSuggestions(List.of(createSuggestion(ssid)));
    }
    passphrasesBySsid.edit().putString(ssid, passphrase).apply();
    setFlag(CONFIGURED_KEY, true);
    if (isOnWifi()) {
      addSuggestions();
    } else {
      replaceSuggestions();
    }
  }

  public synchronized void removeNetworks() {
    passphrasesBySsid.edit().clear().apply();
    setFlag(CONFIGURED_KEY, true);
    replaceSuggestions();
  }

  /**
   * Replaces the suggestions after a connection, because Android disables a suggested network too
   * when it fails validation. Waits until the phone has left Wi-Fi, since removal disconnects.
   */
  public synchronized void renewSuggestions() {
    long nowMillis = SystemClock.elapsedRealtime();
    if (renewalPending && nowMillis >= nextRenewalMillis && !listSsids().isEmpty() && !isOnWifi()) {
      nextRenewalMillis = nowMillis + MIN_RENEWAL_INTERVAL_MILLIS;
      replaceSuggestions();
    }
  }

  @Override
  public void onCapabilitiesChanged(Network network, NetworkCapabilities capabilities) {
    if (!validatedByNetwork.containsKey(network)) {
      handler.postDelayed(() -> checkValidation(network), VALIDATION_TIMEOUT_MILLIS);
    }
    validatedByNetwork.merge(
        network,
        capabilities.hasCapability(NetworkCapabilities.NET_CAPABILITY_VALIDATED)
            || capabilities.hasCapability(NetworkCapabilities.NET_CAPABILITY_CAPTIVE_PORTAL),
        Boolean::logicalOr);
  }

  @Override
  public synchronized void onLost(Network network) {
    checkValidation(network);
    validatedByNetwork.remove(network);
    renewalPending = true;
    renewSuggestions();
  }

  @Override
  public void close() {
    connectivity.unregisterNetworkCallback(this);
    appOps.stopWatchingMode(wifiControlListener);
    handler.removeCallbacksAndMessages(null);
  }

  private void checkValidation(Network network) {
    if (!validatedByNetwork.getOrDefault(network, true)) {
      setFlag(DETECTED_KEY, true);
    }
  }

  private void replaceSuggestions() {
    removeSuggestions(List.of());
    renewalPending = false;
    addSuggestions();
  }

  /** An empty list removes all of this app's suggestions. */
  private void removeSuggestions(List<WifiNetworkSuggestion> suggestions) {
    if (wifi != null) {
      wifi.removeNetworkSuggestions(suggestions);
    }
  }

  /** Adds each network separately, since API 29 refuses a list that contains a duplicate. */
  private synchronized void addSuggestions() {
    if (wifi == null) {
      return;
    }
    boolean refused = false;
    for (String ssid : listSsids()) {
      int status = wifi.addNetworkSuggestions(List.of(createSuggestion(ssid)));
      refused |=
          status != WifiManager.STATUS_NETWORK_SUGGESTIONS_SUCCESS
              && status != WifiManager.STATUS_NETWORK_SUGGESTIONS_ERROR_ADD_DUPLICATE;
    }
    renewalPending |= refused;
    setFlag(REFUSED_KEY, refused);
  }

  private WifiNetworkSuggestion createSuggestion(String ssid) {
    WifiNetworkSuggestion.Builder builder = new WifiNetworkSuggestion.Builder().setSsid(ssid);
    String passphrase = passphrasesBySsid.getString(ssid, "");
    return (passphrase.isEmpty() ? builder : builder.setWpa2Passphrase(passphrase)).build();
  }

  @SuppressWarnings("deprecation") // A new process has had no callback for its networks yet.
  private boolean isOnWifi() {
    WifiInfo connection = wifi == null ? null : wifi.getConnectionInfo();
    if (connection != null && JOINING_STATES.contains(connection.getSupplicantState())) {
      return true;
    }
    return Arrays.stream(connectivity.getAllNetworks())
        .map(connectivity::getNetworkCapabilities)
        .anyMatch(found -> found != null && found.hasTransport(NetworkCapabilities.TRANSPORT_WIFI));
  }

  private void setFlag(String key, boolean value) {
    getFlags(context).edit().putBoolean(key, value).apply();
    changeListener.run();
  }

  private static SharedPreferences getFlags(Context context) {
    return context.getSharedPreferences("offline_wifi", Context.MODE_PRIVATE);
  }
}
