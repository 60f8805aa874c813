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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.android.RequiresApi;
import org.vikela.android.radio.VisitedNetworks.Visit;

/**
 * Has Android rejoin Wi-Fi networks without Internet access. Android disables such a network once
 * the user has selected it, and no app can enable it. This class supplies its credentials as the
 * app's own suggestion instead: those that the user saves, and the SSID of each open network that
 * the phone has joined. Thread-safe.
 */
@RequiresApi(29)
public final class OfflineWifi extends ConnectivityManager.NetworkCallback implements Closeable {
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
  private final VisitedNetworks visited;
  private final Runnable changeListener;
  private final Handler handler = new Handler(Looper.getMainLooper());
  private final AppOpsManager.OnOpChangedListener wifiControlListener =
      (operation, packageName) -> handler.post(this::addSuggestions);

  /** Whether each connected network has ever had Internet access. Used on the main thread only. */
  private final Map<Network, Boolean> validatedByNetwork = new HashMap<>();

  /** The identity of each connected network. Used on the main thread only. */
  private final Map<Network, Visit> visitsByNetwork = new HashMap<>();

  private boolean renewalPending = true;
  private long nextRenewalMillis;

  /** {@code changeListener} runs when the result of {@link #needsSetup} may have changed. */
  public OfflineWifi(Context context, Runnable changeListener) {
    this.context = context;
    this.changeListener = changeListener;
    passphrasesBySsid = context.getSharedPreferences("wifi_networks", Context.MODE_PRIVATE);
    visited = new VisitedNetworks(context);
    migrateFlags();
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
   * Internet access that the user has neither saved nor ignored.
   */
  public static boolean needsSetup(Context context) {
    return isRefused(context) || !new VisitedNetworks(context).listPendingSsids().isEmpty();
  }

  public static boolean isRefused(Context context) {
    return getFlags(context).getBoolean(REFUSED_KEY, false);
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

  /** Returns the SSIDs that cause the warning. An empty one stands for all redacted SSIDs. */
  public List<String> listUnsavedSsids() {
    return visited.listPendingSsids();
  }

  /**
   * Adds a network that {@link #isValidNetwork} accepts, or replaces its passphrase. It is assumed
   * to be the last network with a redacted SSID, if any.
   */
  public synchronized void saveNetwork(String ssid, String passphrase) {
    if (listSuggestedSsids().contains(ssid)
        && !passphrase.equals(passphrasesBySsid.getString(ssid, ""))) {
      removeSuggestions(List.of(createSuggestion(ssid)));
    }
    passphrasesBySsid.edit().putString(ssid, passphrase).apply();
    visited.removeNetwork(ssid);
    visited.removeNetwork(VisitedNetworks.REDACTED_SSID);
    if (isOnWifi()) {
      addSuggestions();
    } else {
      replaceSuggestions();
    }
  }

  /** Ends the warnings and suggestions for {@link #listUnsavedSsids}, also at later visits. */
  public synchronized void ignoreUnsavedNetworks() {
    visited.listOpenSsids().forEach(ssid -> removeSuggestions(List.of(createSuggestion(ssid))));
    visited.ignoreNetworks();
    addSuggestions();
  }

  public synchronized void removeNetworks() {
    passphrasesBySsid.edit().clear().apply();
    visited.ignoreNetworks();
    replaceSuggestions();
  }

  /**
   * Replaces the suggestions after a connection, because Android disables a suggested network too
   * when it fails validation. Waits until the phone has left Wi-Fi, since removal disconnects.
   */
  public synchronized void renewSuggestions() {
    long nowMillis = SystemClock.elapsedRealtime();
    if (renewalPending
        && nowMillis >= nextRenewalMillis
        && !listSuggestedSsids().isEmpty()
        && !isOnWifi()) {
      nextRenewalMillis = nowMillis + MIN_RENEWAL_INTERVAL_MILLIS;
      replaceSuggestions();
    }
  }

  @Override
  public void onCapabilitiesChanged(Network network, NetworkCapabilities capabilities) {
    if (!validatedByNetwork.containsKey(network)) {
      handler.postDelayed(() -> checkValidation(network), VALIDATION_TIMEOUT_MILLIS);
    }
    if (visitsByNetwork.getOrDefault(network, Visit.REDACTED).equals(Visit.REDACTED)) {
      visitsByNetwork.put(network, Visit.readCurrent(wifi));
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
    visitsByNetwork.remove(network);
    renewalPending = true;
    renewSuggestions();
  }

  @Override
  public void close() {
    connectivity.unregisterNetworkCallback(this);
    appOps.stopWatchingMode(wifiControlListener);
    handler.removeCallbacksAndMessages(null);
  }

  private synchronized void checkValidation(Network network) {
    if (validatedByNetwork.getOrDefault(network, true)) {
      return;
    }
    Visit visit = visitsByNetwork.getOrDefault(network, Visit.REDACTED);
    if (!visit.equals(Visit.REDACTED)) {
      visited.removeNetwork(VisitedNetworks.REDACTED_SSID);
    }
    if (!passphrasesBySsid.contains(visit.ssid())) {
      visited.addVisit(visit);
    }
    changeListener.run();
  }

  /** Converts the pending warning of release 0.5.0, which stored no SSID. */
  private void migrateFlags() {
    SharedPreferences flags = getFlags(context);
    if (flags.getBoolean("detected", false) && !flags.getBoolean("configured", false)) {
      visited.addVisit(Visit.REDACTED);
    }
    flags.edit().remove("detected").remove("configured").apply();
  }

  private List<String> listSuggestedSsids() {
    return Stream.concat(listSsids().stream(), visited.listOpenSsids().stream())
        .collect(Collectors.toList());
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
    for (String ssid : listSuggestedSsids()) {
      int status = wifi.addNetworkSuggestions(List.of(createSuggestion(ssid)));
      refused |=
          status != WifiManager.STATUS_NETWORK_SUGGESTIONS_SUCCESS
              && status != WifiManager.STATUS_NETWORK_SUGGESTIONS_ERROR_ADD_DUPLICATE;
    }
    renewalPending |= refused;
    getFlags(context).edit().putBoolean(REFUSED_KEY, refused).apply();
    changeListener.run();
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

  private static SharedPreferences getFlags(Context context) {
    return context.getSharedPreferences("offline_wifi", Context.MODE_PRIVATE);
  }
}
