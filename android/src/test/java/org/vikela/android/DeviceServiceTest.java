package org.vikela.android;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;
import static org.vikela.android.AppRule.waitUntil;

import android.app.ActivityManager;
import android.app.AlarmManager;
import android.app.Notification;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.app.Service;
import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothManager;
import android.content.ComponentName;
import android.content.Intent;
import android.net.ConnectivityManager;
import android.os.Process;
import android.provider.Settings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.android.controller.ServiceController;
import org.robolectric.shadows.ShadowLooper;
import org.robolectric.shadows.ShadowNetwork;
import org.robolectric.shadows.ShadowNotificationManager;
import org.robolectric.shadows.ShadowProcess;
import org.robolectric.shadows.ShadowSystemClock;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.runtime.notice.Notice;

@RunWith(RobolectricTestRunner.class)
public class DeviceServiceTest {
  private static final byte[] BODY = "pre-eclampsia".getBytes(UTF_8);

  @Rule public final AppRule app = new AppRule();
  private final NotificationManager notifications =
      app.application.getSystemService(NotificationManager.class);

  @Test
  public void bootAndUpdateStartOnlyAnEnrolledDevice() throws Exception {
    sendBroadcast(Intent.ACTION_BOOT_COMPLETED);
    assertThat(shadowOf(app.application).getNextStartedService()).isNull();
    app.enrolDevice();

    for (String action :
        new String[] {Intent.ACTION_BOOT_COMPLETED, Intent.ACTION_MY_PACKAGE_REPLACED}) {
      app.application.endProcess();
      sendBroadcast(action);

      assertThat(shadowOf(app.application).getNextStartedService().getComponent().getClassName())
          .isEqualTo(DeviceService.class.getName());
      app.waitForState(Handset.State.RUNNING);
    }
  }

  @Test
  public void serviceIsStickyAndWarnsWhenBluetoothGoesOff() throws Exception {
    app.meetRequirements();
    app.enrolDevice();
    DeviceService service = Robolectric.buildService(DeviceService.class).create().get();

    assertThat(service.onStartCommand(null, 0, 1)).isEqualTo(Service.START_STICKY);
    assertThat(shadowOf(service).getLastForegroundNotificationId())
        .isEqualTo(Notifications.STATUS_ID);
    waitForStatus(R.string.state_running);

    shadowOf(app.application.getSystemService(BluetoothManager.class).getAdapter())
        .setEnabled(false);
    sendBroadcast(BluetoothAdapter.ACTION_STATE_CHANGED);
    waitForStatus(R.string.bluetooth_warning);
  }

  @Test
  public void alarmReturnsADemotedServiceToTheForeground() throws Exception {
    app.enrolDevice();
    ActivityManager.RunningServiceInfo info = new ActivityManager.RunningServiceInfo();
    info.service = new ComponentName(app.application, DeviceService.class);
    shadowOf(app.application.getSystemService(ActivityManager.class)).setServices(List.of(info));
    Robolectric.buildService(DeviceService.class).create().startCommand(0, 1);
    app.waitForState(Handset.State.RUNNING);
    assertThat(shadowOf(app.application).getNextStartedService()).as("start by itself").isNull();

    new WakeReceiver().onReceive(app.application, new Intent());
    assertThat(shadowOf(app.application).getNextStartedService())
        .as("start if demoted")
        .isNotNull();

    info.foreground = true;
    new WakeReceiver().onReceive(app.application, new Intent());
    assertThat(shadowOf(app.application).getNextStartedService()).isNull();
  }

  @Test
  public void apiKeepsItsPortAfterTheServiceEndsAndNeedsTheToken() throws Exception {
    app.enrolDevice();
    ServiceController<DeviceService> service =
        Robolectric.buildService(DeviceService.class).create().startCommand(0, 1);
    app.waitForState(Handset.State.RUNNING);

    service.destroy();

    assertThat(app.getEndpoint().url()).hasHost("127.0.0.1");
    assertThat(Reply.sendGet(app.getEndpoint().url() + "/v1/inbox").getStatus()).isEqualTo(401);
  }

  @Test
  public void failedBackgroundThreadKillsTheProcess() throws InterruptedException {
    Thread thread =
        new Thread(
            () -> {
              throw new IllegalStateException("expected by the test");
            });

    thread.start();
    thread.join();

    assertThat(ShadowProcess.wasKilled(Process.myPid())).isTrue();
  }

  @Test
  public void alarmRetriesAFailedStart() throws Exception {
    app.enrolDevice();
    Path obstacle =
        Files.createFile(app.application.getNoBackupFilesDir().toPath().resolve("counter"));
    app.application.getHandset().startDevice();
    assertThat(app.application.getHandset().getState()).isEqualTo(Handset.State.FAILED);

    Files.delete(obstacle);
    getAlarm().send();

    app.waitForState(Handset.State.RUNNING);
  }

  @Test
  public void alarmRestartsTheProcessAndSuspendCountsTowardsOverdue() throws Exception {
    Settings.Global.putInt(app.application.getContentResolver(), Settings.Global.BOOT_COUNT, 3);
    app.enrolDevice();
    String messageId =
        app.startDevice()
            .sendMessage(NoteRequest.of("clinic", BODY, Priority.URGENT))
            .path("message_id")
            .asText();
    PendingIntent alarm = getAlarm();
    app.application.endProcess();

    ShadowSystemClock.simulateDeepSleep(Duration.ofHours(25));
    alarm.send();

    assertThat(shadowOf(waitForNotice("outbox/" + messageId)).getContentText())
        .hasToString("Reach Maseno Clinic another way.");
  }

  @Test
  public void urgentNoteFromANodeIsAnnouncedOnceWithoutItsText() throws Exception {
    app.meetRequirements();
    TestNode clinic = app.startClinic();
    app.enrolDevice();
    app.startDevice();
    clinic.sendNote(NoteRequest.of("amina", BODY, Priority.URGENT));
    shadowOf(app.application.getSystemService(ConnectivityManager.class))
        .getNetworkCallbacks()
        .forEach(callback -> callback.onAvailable(ShadowNetwork.newInstance(1)));

    Notification notice = waitForNotice("inbox/1");
    assertThat(notice.extras.toString()).contains("Maseno Clinic").doesNotContain("eclampsia");
    assertThat(notice.publicVersion.extras.toString())
        .contains("Urgent note")
        .doesNotContain("Maseno");
    assertThat(shadowOf(notice.contentIntent).getSavedIntent().getData().getFragment())
        .isEqualTo("inbox/1");

    app.application.endProcess();
    notifications.cancelAll();
    DeviceClient restarted = app.startDevice();
    assertThat(restarted.getJson("/v1/inbox").path("last_index").asInt()).isOne();
    assertThat(notifications.getActiveNotifications()).isEmpty();
  }

  @Test
  public void noticeReturnsAfterABootAndAfterAnUpdate() throws Exception {
    Settings.Global.putInt(app.application.getContentResolver(), Settings.Global.BOOT_COUNT, 3);
    app.enrolDevice();
    NoteRequest note = NoteRequest.of("clinic", BODY, Priority.URGENT);
    String tag = "outbox/" + app.startDevice().sendMessage(note).path("message_id").asText();
    app.application.endProcess();
    ShadowSystemClock.simulateDeepSleep(Duration.ofHours(25));
    app.startDevice();
    waitForNotice(tag);

    shadowOf(app.application.getPackageManager())
        .getInternalMutablePackageInfo(app.application.getPackageName())
        .lastUpdateTime++;
    restartWithoutNotifications();
    waitForNotice(tag);

    // The commit saves the note's age, which the next boot cannot read from the monotonic clock.
    app.startDevice().sendMessage(NoteRequest.of("clinic", BODY, Priority.ROUTINE));
    Settings.Global.putInt(app.application.getContentResolver(), Settings.Global.BOOT_COUNT, 4);
    restartWithoutNotifications();
    waitForNotice(tag);
  }

  @Test
  public void oldNoticesMakeRoomBelowAndroidsLimit() {
    Notifications builder = new Notifications(app.application);
    for (int index = 1; index <= 60; index++) {
      builder.showNotice(new Notice(Notice.Kind.URGENT_NOTE, "inbox/" + index, "Amina"));
    }

    assertThat(notifications.getActiveNotifications())
        .hasSizeLessThan(25)
        .anyMatch(shown -> shown.getTag().equals("inbox/60"));
  }

  private void restartWithoutNotifications() {
    app.application.endProcess();
    notifications.cancelAll();
    app.startDevice();
  }

  private Notification waitForNotice(String tag) {
    ShadowNotificationManager shadow = shadowOf(notifications);
    app.advanceClockUntil(
        () -> assertThat(shadow.getNotification(tag, Notifications.NOTICE_ID)).isNotNull());
    return shadow.getNotification(tag, Notifications.NOTICE_ID);
  }

  private void waitForStatus(int messageId) {
    waitUntil(
        () ->
            assertThat(
                    shadowOf(shadowOf(notifications).getNotification(Notifications.STATUS_ID))
                        .getContentText())
                .hasToString(app.application.getString(messageId)));
  }

  private PendingIntent getAlarm() {
    return shadowOf(app.application.getSystemService(AlarmManager.class))
        .getScheduledAlarms()
        .stream()
        .map(alarm -> alarm.operation)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  private void sendBroadcast(String action) {
    app.application.sendBroadcast(new Intent(action));
    ShadowLooper.idleMainLooper();
  }
}
