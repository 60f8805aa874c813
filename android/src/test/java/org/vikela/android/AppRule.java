package org.vikela.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.robolectric.Shadows.shadowOf;
import static org.vikela.android.fake.ThreadActivity.HANG_TIMEOUT;

import android.bluetooth.BluetoothManager;
import android.location.LocationManager;
import android.net.wifi.WifiManager;
import android.os.PowerManager;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.apache.commons.io.FileUtils;
import org.awaitility.core.ThrowingRunnable;
import org.junit.rules.TestRule;
import org.junit.runner.Description;
import org.junit.runners.model.Statement;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.shadows.ShadowLooper;
import org.robolectric.shadows.ShadowSystemClock;
import org.vikela.android.radio.RadioAccess;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.server.DeviceEndpoint;

/** The app under test, which can be enrolled as amina of a {@link TestProgram}. */
public final class AppRule implements TestRule {
  public final TestProgram program = new TestProgram();
  public final TestVikelaApplication application =
      (TestVikelaApplication) RuntimeEnvironment.getApplication();

  @Override
  public Statement apply(Statement test, Description description) {
    return new Statement() {
      @Override
      public void evaluate() throws Throwable {
        program.beforeEach(null);
        try {
          test.evaluate();
        } finally {
          application.endProcess();
          program.afterEach(null);
        }
      }
    };
  }

  public void enrolDevice() throws IOException {
    FileUtils.copyDirectory(
        program.getDataDirectory("amina").path().toFile(),
        application.getHandset().getDataDirectory().path().toFile());
  }

  /** Starts the clinic as a node that the app advertises to. Call it before the app's first use. */
  public TestNode startClinic() throws IOException {
    TestNode clinic = program.startNode("clinic");
    application.peers.add(
        new InetSocketAddress(TestProgram.FREE_PORT.getAddress(), clinic.node().getPeerPort()));
    return clinic;
  }

  /** Starts the enrolled device, and returns a client of its API. */
  public DeviceClient startDevice() {
    application.getHandset().startDevice();
    assertThat(application.getHandset().getFailure()).isEmpty();
    return new DeviceClient(getEndpoint().url(), getEndpoint().token());
  }

  public DeviceEndpoint getEndpoint() {
    return application.getHandset().findEndpoint().orElseThrow();
  }

  public void meetRequirements() {
    shadowOf(application)
        .grantPermissions(RadioAccess.listRequiredPermissions().toArray(String[]::new));
    shadowOf(application.getSystemService(BluetoothManager.class).getAdapter()).setEnabled(true);
    application.getSystemService(WifiManager.class).setWifiEnabled(true);
    shadowOf(application.getSystemService(LocationManager.class)).setLocationEnabled(true);
    shadowOf(application.getSystemService(PowerManager.class))
        .setIgnoringBatteryOptimizations(application.getPackageName(), true);
  }

  public void waitForState(Handset.State expected) {
    waitUntil(() -> assertThat(application.getHandset().getState()).isEqualTo(expected));
  }

  /**
   * Like {@link #waitUntil}, and advances the clock while the threads are idle. A listening window
   * therefore does not close while they wait for a core or the disk.
   */
  public void advanceClockUntil(ThrowingRunnable assertion) {
    waitUntil(
        () -> {
          if (!application.threads.isAnyBusy()) {
            ShadowSystemClock.advanceBy(Duration.ofMillis(10));
          }
          assertion.run();
        });
  }

  /** Runs the main looper until {@code assertion} passes. */
  public static void waitUntil(ThrowingRunnable assertion) {
    await()
        .atMost(HANG_TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(10))
        .untilAsserted(
            () -> {
              ShadowLooper.idleMainLooper();
              assertion.run();
            });
  }
}
