package org.vikela.android;

import android.app.Activity;
import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.provider.Settings;
import android.service.notification.StatusBarNotification;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.vikela.android.ui.MainActivity;
import org.vikela.android.ui.OutageActivity;
import org.vikela.android.update.UpdateActivity;
import org.vikela.runtime.notice.Notice;
import org.vikela.runtime.update.UpdateFinder;

/** Builds the app's notifications. None holds a note's text, which a lock screen could show. */
final class Notifications {
  static final int STATUS_ID = 1;
  static final int NOTICE_ID = 2;
  static final int UPDATE_ID = 3;
  static final int OUTAGE_ID = 4;
  static final int UNLOCK_ID = 5;

  private static final String STATUS_CHANNEL = "status";
  private static final String NOTICE_CHANNEL = "notes";
  private static final String UPDATE_CHANNEL = "updates";
  private static final String OUTAGE_CHANNEL = "outages";

  /** Android drops an app's new notifications once it has 25, on some versions 50. */
  private static final int MAX_NOTICE_COUNT = 20;

  private final Context context;
  private final NotificationManager manager;

  Notifications(Context baseContext) {
    context = Languages.wrapContext(baseContext);
    manager = context.getSystemService(NotificationManager.class);
    NotificationChannel status =
        new NotificationChannel(
            STATUS_CHANNEL,
            context.getString(R.string.channel_status),
            NotificationManager.IMPORTANCE_LOW);
    status.setShowBadge(false);
    NotificationChannel notices =
        new NotificationChannel(
            NOTICE_CHANNEL,
            context.getString(R.string.channel_notices),
            NotificationManager.IMPORTANCE_HIGH);
    notices.enableVibration(true);
    NotificationChannel updates =
        new NotificationChannel(
            UPDATE_CHANNEL,
            context.getString(R.string.update_title),
            NotificationManager.IMPORTANCE_DEFAULT);
    NotificationChannel outages =
        new NotificationChannel(
            OUTAGE_CHANNEL,
            context.getString(R.string.outage_title),
            NotificationManager.IMPORTANCE_DEFAULT);
    manager.createNotificationChannels(List.of(status, notices, updates, outages));
  }

  /** Returns whether the user lets notices through. */
  static boolean areEnabled(NotificationManager manager) {
    NotificationChannel channel = manager.getNotificationChannel(NOTICE_CHANNEL);
    return manager.areNotificationsEnabled()
        && (channel == null || channel.getImportance() != NotificationManager.IMPORTANCE_NONE);
  }

  /** Returns a value that changes at each boot and update, which discard the notifications. */
  long readGeneration() {
    long bootCount =
        Settings.Global.getInt(context.getContentResolver(), Settings.Global.BOOT_COUNT, 0);
    try {
      long updateMillis =
          context.getPackageManager().getPackageInfo(context.getPackageName(), 0).lastUpdateTime;
      return Long.reverse(bootCount) ^ updateMillis;
    } catch (PackageManager.NameNotFoundException e) {
      throw new IllegalStateException(context.getPackageName() + " is not installed", e);
    }
  }

  Notification createStatus(Handset handset) {
    Handset.State state = handset.getState();
    String warnings = state == Handset.State.RUNNING ? handset.formatWarnings() : "";
    String text = warnings.isEmpty() ? context.getString(state.getMessageId()) : warnings;
    return createBuilder(STATUS_CHANNEL, R.string.app_name, new Intent(context, MainActivity.class))
        .setSmallIcon(
            warnings.isEmpty() ? R.drawable.notification : android.R.drawable.stat_notify_error)
        .setContentText(text)
        .setStyle(new Notification.BigTextStyle().bigText(text))
        .setOngoing(true)
        .build();
  }

  /** A repeated call replaces the notification, silently unless it is a reminder. */
  void showNotice(Notice notice) {
    Stream.of(manager.getActiveNotifications())
        .filter(shown -> shown.getId() == NOTICE_ID)
        .sorted(Comparator.comparingLong(StatusBarNotification::getPostTime).reversed())
        .skip(MAX_NOTICE_COUNT - 1)
        .forEach(shown -> manager.cancel(shown.getTag(), NOTICE_ID));
    int titleId =
        switch (notice.kind()) {
          case URGENT_NOTE -> R.string.notice_urgent;
          case REPLY -> R.string.notice_reply;
          case RETRACTION -> R.string.notice_retraction;
          case ALERT -> R.string.notice_alert;
          case WITHDRAWAL -> R.string.notice_withdrawal;
          case OVERDUE -> R.string.notice_overdue;
          case UNSEEN -> R.string.notice_unseen;
          case OUTCOME -> R.string.notice_outcome;
          case FOLLOW_UP -> R.string.notice_follow_up;
        };
    int textId =
        switch (notice.kind()) {
          case OVERDUE -> R.string.notice_destination;
          case UNSEEN -> R.string.notice_open;
          case OUTCOME, FOLLOW_UP -> R.string.notice_referred;
          default -> R.string.notice_sender;
        };
    boolean reminder = notice.kind() == Notice.Kind.UNSEEN;
    Intent intent = MainActivity.createIntent(context, notice.fragment());
    manager.notify(
        notice.fragment(),
        NOTICE_ID,
        createBuilder(NOTICE_CHANNEL, titleId, intent)
            .setContentText(context.getString(textId, notice.peerName()))
            .setCategory(Notification.CATEGORY_MESSAGE)
            .setVisibility(
                reminder ? Notification.VISIBILITY_PUBLIC : Notification.VISIBILITY_PRIVATE)
            .setOnlyAlertOnce(!reminder)
            .setPublicVersion(createBuilder(NOTICE_CHANNEL, titleId, intent).build())
            .setShowWhen(true)
            .setAutoCancel(true)
            .build());
  }

  /** Returns a listener that maintains the update's notification, then runs {@code onChange}. */
  UpdateFinder.Listener createUpdateListener(Runnable onChange) {
    return new UpdateFinder.Listener() {
      @Override
      public void showOffer(UpdateFinder.Offer offer, boolean firstTime) {
        if (firstTime) {
          showUpdate(offer.version().name());
        }
        onChange.run();
      }

      @Override
      public void withdrawOffer() {
        manager.cancel(UPDATE_ID);
        onChange.run();
      }
    };
  }

  void showOutage() {
    showInterruption(OUTAGE_ID, R.string.outage_warning, OutageActivity.class);
  }

  void showUnlockRequest() {
    showInterruption(UNLOCK_ID, R.string.outage_unlock, MainActivity.class);
  }

  void cancelNotification(int id) {
    manager.cancel(id);
  }

  private void showInterruption(int id, int textId, Class<? extends Activity> screen) {
    String text = context.getString(textId);
    manager.notify(
        id,
        createBuilder(OUTAGE_CHANNEL, R.string.app_name, new Intent(context, screen))
            .setSmallIcon(android.R.drawable.stat_notify_error)
            .setContentText(text)
            .setStyle(new Notification.BigTextStyle().bigText(text))
            .setVisibility(Notification.VISIBILITY_PUBLIC)
            .build());
  }

  private void showUpdate(String versionName) {
    Intent intent = new Intent(context, UpdateActivity.class);
    manager.notify(
        UPDATE_ID,
        createBuilder(UPDATE_CHANNEL, R.string.update_title, intent)
            .setContentText(context.getString(R.string.update_notice, versionName))
            .setAutoCancel(true)
            .build());
  }

  private Notification.Builder createBuilder(String channel, int titleId, Intent intent) {
    return new Notification.Builder(context, channel)
        .setSmallIcon(R.drawable.notification)
        .setContentTitle(context.getString(titleId))
        .setContentIntent(
            PendingIntent.getActivity(
                context,
                0,
                intent.addFlags(Intent.FLAG_ACTIVITY_NEW_TASK),
                PendingIntent.FLAG_IMMUTABLE))
        .setOnlyAlertOnce(true);
  }
}
