package org.vikela.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.app.KeyguardManager;
import android.app.Notification;
import android.app.NotificationManager;
import android.content.ComponentName;
import android.content.Context;
import android.content.Intent;
import android.net.ConnectivityManager;
import android.os.UserManager;
import android.provider.Settings;
import android.widget.TextView;
import java.io.IOException;
import java.time.Duration;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.shadows.ShadowBuild;
import org.robolectric.shadows.ShadowLooper;
import org.robolectric.shadows.ShadowNetwork;
import org.robolectric.shadows.ShadowSystemClock;
import org.vikela.android.ui.OutageActivity;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.testing.TestNode;

/** An outage is a jump of the boot clock during which the test delivers no alarm. */
@RunWith(RobolectricTestRunner.class)
public class OutageTest {
  @Rule public final AppRule app = new AppRule();
  private final NotificationManager notifications =
      app.application.getSystemService(NotificationManager.class);

  @Before
  public void enrolDevice() throws IOException {
    app.meetRequirements();
    app.enrolDevice();
  }

  @Test
  public void lateFirstStartAndDelayedAlarmsAreNoOutage() {
    ShadowSystemClock.simulateDeepSleep(Duration.ofDays(3));
    for (int wakeIndex = 0; wakeIndex < 10; wakeIndex++) {
      app.startDevice();
      ShadowSystemClock.simulateDeepSleep(Duration.ofMinutes(30));
    }

    assertThat(app.application.getHandset().formatWarnings()).isEmpty();
    assertThat(notifications.getActiveNotifications()).isEmpty();
  }

  @Test
  public void freezeCausesAWarningUntilItIsAcknowledgedAndAgainIfItRecurs() {
    ShadowBuild.setManufacturer("TECNO MOBILE LIMITED");
    app.startDevice();

    for (int hourCount : new int[] {5, 9}) {
      ShadowSystemClock.simulateDeepSleep(Duration.ofHours(hourCount));
      app.startDevice();

      assertThat(app.application.getHandset().formatWarnings()).contains("was stopped");
      assertThat(findNotification(Notifications.OUTAGE_ID)).isNotNull();
      assertThat(readScreenText()).contains(hourCount + " hours", "Phone Master");
      openScreen().findViewById(R.id.outage_done).performClick();
      assertThat(app.application.getHandset().formatWarnings()).isEmpty();
      assertThat(notifications.getActiveNotifications()).isEmpty();
    }
  }

  @Test
  public void killedProcessIsReportedInEachLanguageDespiteARestart() {
    ShadowBuild.setManufacturer("samsung");
    app.startDevice();
    app.application.endProcess();
    ShadowSystemClock.simulateDeepSleep(Duration.ofHours(30));
    app.startDevice();
    app.application.endProcess();

    assertThat(readScreenText()).contains("30 hours", "Never sleeping apps");
    Languages.saveLanguage(app.application, "fr");
    assertThat(readScreenText()).containsPattern("30.heures").contains("jamais en veille");
    Languages.saveLanguage(app.application, "sw");
    assertThat(readScreenText()).contains("haikufanya kazi", "saa 30");
  }

  @Test
  public void lockedPhoneAsksToBeUnlockedAndThenReportsTheOutage() throws Exception {
    Languages.saveLanguage(app.application, "fr");
    app.startDevice();

    bootLocked();

    assertThat(shadowOf(findNotification(Notifications.UNLOCK_ID)).getContentText())
        .contains("Déverrouillez");
    assertThat(shadowOf(app.application).getNextStartedService()).isNull();
    ComponentName receiver = new ComponentName(app.application, LockedBootReceiver.class);
    assertThat(app.application.getPackageManager().getReceiverInfo(receiver, 0).directBootAware)
        .isTrue();

    ShadowSystemClock.simulateDeepSleep(Duration.ofHours(7));
    shadowOf(app.application.getSystemService(UserManager.class)).setUserUnlocked(true);
    sendBroadcast(Intent.ACTION_BOOT_COMPLETED);
    app.waitForState(Handset.State.RUNNING);

    assertThat(findNotification(Notifications.UNLOCK_ID)).isNull();
    assertThat(readScreenText()).containsPattern("7.heures").contains("verrouillage");
  }

  @Test
  public void headquartersLearnsOfAnAcknowledgedOutage() throws Exception {
    app.startDevice();
    app.application.endProcess();
    ShadowSystemClock.simulateDeepSleep(Duration.ofHours(6));
    TestNode clinic = app.startClinic();
    DeviceClient amina = app.startDevice();
    openScreen().findViewById(R.id.outage_done).performClick();

    amina.sendMessage(NoteRequest.of("clinic", new byte[1], Priority.URGENT));
    shadowOf(app.application.getSystemService(ConnectivityManager.class))
        .getNetworkCallbacks()
        .forEach(callback -> callback.onAvailable(ShadowNetwork.newInstance(1)));

    app.advanceClockUntil(
        () ->
            assertThat(clinic.client().getJson("/v1/fleet").findValuesAsText("outage_s"))
                .containsExactly("21600"));
  }

  @Test
  public void phoneWhoseDeviceNeverRanAsksForNoUnlock() {
    bootLocked();

    assertThat(notifications.getActiveNotifications()).isEmpty();
  }

  @Test
  public void languageInCredentialProtectedStorageIsMigrated() {
    app.application
        .getSharedPreferences("languages", Context.MODE_PRIVATE)
        .edit()
        .putString("language", "sw")
        .commit();

    app.application.onCreate();

    assertThat(Languages.loadLanguage(app.application)).isEqualTo("sw");
  }

  private void bootLocked() {
    app.application.endProcess();
    Settings.Global.putInt(app.application.getContentResolver(), Settings.Global.BOOT_COUNT, 4);
    shadowOf(app.application.getSystemService(KeyguardManager.class)).setIsDeviceSecure(true);
    shadowOf(app.application.getSystemService(UserManager.class)).setUserUnlocked(false);
    sendBroadcast(Intent.ACTION_LOCKED_BOOT_COMPLETED);
  }

  private void sendBroadcast(String action) {
    app.application.sendBroadcast(new Intent(action));
    ShadowLooper.idleMainLooper();
  }

  private Notification findNotification(int id) {
    return shadowOf(notifications).getNotification(id);
  }

  private static Activity openScreen() {
    return Robolectric.buildActivity(OutageActivity.class).setup().get();
  }

  private static String readScreenText() {
    return openScreen().<TextView>findViewById(R.id.outage_text).getText().toString();
  }
}
