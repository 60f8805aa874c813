package org.vikela.android.radio;

import android.content.Context;
import android.content.SharedPreferences;
import android.net.wifi.ScanResult;
import android.net.wifi.WifiInfo;
import android.net.wifi.WifiManager;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores the networks without Internet access that the phone joined and the user did not save. */
final class VisitedNetworks {
  /** Stands for every network whose SSID Android redacts, for lack of location access. */
  static final String REDACTED_SSID = "";

  private static final Pattern SECURITY_PATTERN = Pattern.compile("WEP|WPA|RSN|WAPI");

  enum Status {
    OPEN,
    /** The network needs credentials, or its security is unknown. */
    SECURED,
    IGNORED
  }

  record Visit(String ssid, Status status) {
    static final Visit REDACTED = new Visit(REDACTED_SSID, Status.SECURED);

    /** Describes the present connection, from scan results that Android already has. */
    @SuppressWarnings("deprecation") // The replacements need API 31 and 33.
    static Visit readCurrent(@Nullable WifiManager wifi) {
      WifiInfo connection = wifi == null ? null : wifi.getConnectionInfo();
      String quotedSsid = connection == null ? "" : connection.getSSID();
      if (wifi == null || !quotedSsid.matches("\".+\"")) {
        return REDACTED;
      }
      String ssid = quotedSsid.substring(1, quotedSsid.length() - 1);
      List<ScanResult> results =
          wifi.getScanResults().stream()
              .filter(result -> ssid.equals(result.SSID))
              .collect(Collectors.toList());
      boolean open =
          !results.isEmpty()
              && results.stream()
                  .noneMatch(result -> SECURITY_PATTERN.matcher(result.capabilities).find());
      return new Visit(ssid, open ? Status.OPEN : Status.SECURED);
    }
  }

  private final SharedPreferences statusesBySsid;

  VisitedNetworks(Context context) {
    statusesBySsid = context.getSharedPreferences("visited_networks", Context.MODE_PRIVATE);
  }

  /** Replaces the status of the network, unless that is {@code IGNORED}. */
  void addVisit(Visit visit) {
    if (!hasStatus(visit.ssid(), Status.IGNORED)) {
      statusesBySsid.edit().putString(visit.ssid(), visit.status().name()).apply();
    }
  }

  void removeNetwork(String ssid) {
    statusesBySsid.edit().remove(ssid).apply();
  }

  void ignoreNetworks() {
    listPendingSsids().forEach(ssid -> addVisit(new Visit(ssid, Status.IGNORED)));
  }

  /** Returns the SSIDs that are not ignored, in ascending order. */
  List<String> listPendingSsids() {
    return streamSsids()
        .filter(ssid -> !hasStatus(ssid, Status.IGNORED))
        .collect(Collectors.toList());
  }

  List<String> listOpenSsids() {
    return streamSsids().filter(ssid -> hasStatus(ssid, Status.OPEN)).collect(Collectors.toList());
  }

  private Stream<String> streamSsids() {
    return statusesBySsid.getAll().keySet().stream().sorted();
  }

  private boolean hasStatus(String ssid, Status status) {
    return status.name().equals(statusesBySsid.getString(ssid, null));
  }
}
