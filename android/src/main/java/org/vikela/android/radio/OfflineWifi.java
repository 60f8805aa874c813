package org.vikela.android.radio;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.content.Context;
import android.content.SharedPreferences;
import android.net.ConnectivityManager;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.net.wifi.WifiManager;
import android.net.wifi.WifiNetworkSuggestion;
import android.os.Handler;
import android.os.Looper;
import android.os.SystemClock;
import java.io.Closeable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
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

  private final Context context;
  private final ConnectivityManager connectivity;
  private final SharedPreferences passphrasesBySsid;
  private final Runnable changeListener;
  private final Handler handler = new Handler(Looper.getMainLooper());

  /** Whether each connected network has ever had Internet access. Used on the main thread only. */
  private final Map<Network, Boolean> validatedByNetwork = new HashMap<>();

  private boolean renewalPending = true;
  private long nextRenewalMillis;

  /** {@code changeListener} runs when the result of {@link #needsSetup} may have changed. */
  public OfflineWifi(Context context, Runnable changeListener) {
    this.context = context;
    this.changeListener = changeListener;
    passphrasesBySsid = context.getSharedPreferences("wifi_networks", Context.MODE_PRIVATE);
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
    passphrasesBySsid.edit().putString(ssid, passphrase).apply();
    setFlag(CONFIGURED_KEY, true);
    replaceSuggestions();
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
    handler.removeCallbacksAndMessages(null);
  }

  private void checkValidation(Network network) {
    if (!validatedByNetwork.getOrDefault(network, true)) {
      setFlag(DETECTED_KEY, true);
    }
  }

  private void replaceSuggestions() {
    WifiManager wifi = context.getSystemService(WifiManager.class);
    if (wifi == null) {
      return;
    }
    List<WifiNetworkSuggestion> suggestions =
        listSsids().stream().map(this::createSuggestion).collect(Collectors.toList());
    // An empty list removes all of this app's suggestions.
    wifi.removeNetworkSuggestions(List.of());
    renewalPending =
        !suggestions.isEmpty()
            && wifi.addNetworkSuggestions(suggestions)
                != WifiManager.STATUS_NETWORK_SUGGESTIONS_SUCCESS;
    setFlag(REFUSED_KEY, renewalPending);
  }

  private WifiNetworkSuggestion createSuggestion(String ssid) {
    WifiNetworkSuggestion.Builder builder = new WifiNetworkSuggestion.Builder().setSsid(ssid);
    String passphrase = passphrasesBySsid.getString(ssid, "");
    return (passphrase.isEmpty() ? builder : builder.setWpa2Passphrase(passphrase)).build();
  }

  @SuppressWarnings("deprecation") // A new process has had no callback for its networks yet.
  private boolean isOnWifi() {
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
