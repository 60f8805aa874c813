package org.vikela.android;

import android.Manifest;
import android.app.ActivityManager;
import android.app.NotificationManager;
import android.content.Context;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.os.Build;
import android.os.PowerManager;
import android.provider.Settings;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.android.radio.OfflineWifi;
import org.vikela.android.radio.RadioAccess;
import org.vikela.android.ui.OfflineWifiActivity;
import org.vikela.android.ui.OutageActivity;

/** A permission or setting that the app needs, and that only the user can change. */
public enum Requirement {
  RADIO_PERMISSIONS(
      R.string.radio_permissions_title,
      R.string.radio_permissions_reason,
      R.string.radio_permissions_warning),
  BACKGROUND_LOCATION(
      R.string.background_location_title,
      R.string.background_location_reason,
      R.string.background_location_warning),
  BLUETOOTH(R.string.bluetooth_title, R.string.bluetooth_reason, R.string.bluetooth_warning),
  WIFI(R.string.wifi_title, R.string.wifi_reason, R.string.wifi_warning),
  OFFLINE_WIFI(
      R.string.offline_wifi_title, R.string.offline_wifi_reason, R.string.offline_wifi_warning),
  LOCATION(R.string.location_title, R.string.location_reason, R.string.location_warning),
  BATTERY_EXEMPTION(R.string.battery_title, R.string.battery_reason, R.string.battery_warning),
  BACKGROUND_ACTIVITY(
      R.string.background_activity_title,
      R.string.background_activity_reason,
      R.string.background_activity_warning),
  NO_OUTAGE(R.string.outage_title, R.string.outage_reason, R.string.outage_warning),
  NOTIFICATIONS(
      R.string.notifications_title, R.string.notifications_reason, R.string.notifications_warning);

  private final int titleId;
  private final int reasonId;
  private final int warningId;

  Requirement(int titleId, int reasonId, int warningId) {
    this.titleId = titleId;
    this.reasonId = reasonId;
    this.warningId = warningId;
  }

  /** Returns a sentence for each unmet requirement, or an empty string. */
  public static String formatWarnings(Context context) {
    return Stream.of(values())
        .filter(requirement -> !requirement.isMet(context))
        .map(requirement -> context.getString(requirement.warningId))
        .collect(Collectors.joining(" "));
  }

  public int getTitleId() {
    return titleId;
  }

  public int getReasonId() {
    return reasonId;
  }

  /** Returns whether this Android version has the requirement. If not, it is always met. */
  public boolean isApplicable() {
    return switch (this) {
      case BACKGROUND_LOCATION ->
          RadioAccess.listRequiredPermissions()
              .contains(Manifest.permission.ACCESS_BACKGROUND_LOCATION);
      case OFFLINE_WIFI -> Build.VERSION.SDK_INT >= 29;
      case LOCATION -> Build.VERSION.SDK_INT < 31;
      case BACKGROUND_ACTIVITY -> Build.VERSION.SDK_INT >= 28;
      default -> true;
    };
  }

  /** Returns whether the app only detects a violation, and cannot read the setting itself. */
  public boolean isInferred() {
    return this == OFFLINE_WIFI || this == NO_OUTAGE;
  }

  public boolean isMet(Context context) {
    return switch (this) {
      case RADIO_PERMISSIONS, BACKGROUND_LOCATION ->
          Collections.disjoint(listPermissions(), RadioAccess.listMissingPermissions(context));
      case BLUETOOTH -> isEnabled(context, RadioAccess.Adapter.BLUETOOTH);
      case WIFI -> isEnabled(context, RadioAccess.Adapter.WIFI);
      case OFFLINE_WIFI -> !isApplicable() || !OfflineWifi.needsSetup(context);
      case LOCATION -> isEnabled(context, RadioAccess.Adapter.LOCATION);
      case BATTERY_EXEMPTION ->
          context
              .getSystemService(PowerManager.class)
              .isIgnoringBatteryOptimizations(context.getPackageName());
      case BACKGROUND_ACTIVITY -> !isApplicable() || !isBackgroundRestricted(context);
      case NO_OUTAGE -> !OutageMonitor.findUnacknowledgedOutage(context).isPresent();
      case NOTIFICATIONS ->
          Notifications.areEnabled(context.getSystemService(NotificationManager.class));
    };
  }

  /**
   * Returns the permissions of one request, or an empty list if all are granted. Background
   * location must be requested alone, and fine location together with coarse location.
   */
  public List<String> listPermissionsToRequest(Context context) {
    List<String> permissions = listPermissions();
    return permissions.stream()
            .allMatch(
                name -> context.checkSelfPermission(name) == PackageManager.PERMISSION_GRANTED)
        ? List.of()
        : permissions;
  }

  private List<String> listPermissions() {
    return switch (this) {
      case RADIO_PERMISSIONS, BACKGROUND_LOCATION ->
          RadioAccess.listRequiredPermissions().stream()
              .filter(
                  name ->
                      name.equals(Manifest.permission.ACCESS_BACKGROUND_LOCATION)
                          == (this == BACKGROUND_LOCATION))
              .collect(Collectors.toList());
      case NOTIFICATIONS ->
          Build.VERSION.SDK_INT >= 33 ? List.of(Manifest.permission.POST_NOTIFICATIONS) : List.of();
      default -> List.of();
    };
  }

  /** Returns the screen on which the user can meet the requirement. */
  public Intent createSettingsIntent(Context context) {
    Uri app = Uri.fromParts("package", context.getPackageName(), null);
    return switch (this) {
      case RADIO_PERMISSIONS, BACKGROUND_LOCATION, BACKGROUND_ACTIVITY ->
          new Intent(Settings.ACTION_APPLICATION_DETAILS_SETTINGS, app);
      case BLUETOOTH -> new Intent(Settings.ACTION_BLUETOOTH_SETTINGS);
      case WIFI -> new Intent(Settings.ACTION_WIFI_SETTINGS);
      case OFFLINE_WIFI -> new Intent(context, OfflineWifiActivity.class);
      case NO_OUTAGE -> new Intent(context, OutageActivity.class);
      case LOCATION -> new Intent(Settings.ACTION_LOCATION_SOURCE_SETTINGS);
      case BATTERY_EXEMPTION ->
          new Intent(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS, app);
      case NOTIFICATIONS ->
          new Intent(Settings.ACTION_APP_NOTIFICATION_SETTINGS)
              .putExtra(Settings.EXTRA_APP_PACKAGE, context.getPackageName());
    };
  }

  /** The restriction is independent of the battery exemption, and stops the foreground service. */
  @RequiresApi(28)
  private static boolean isBackgroundRestricted(Context context) {
    return context.getSystemService(ActivityManager.class).isBackgroundRestricted();
  }

  private static boolean isEnabled(Context context, RadioAccess.Adapter adapter) {
    return !RadioAccess.listDisabledAdapters(context).contains(adapter);
  }
}
