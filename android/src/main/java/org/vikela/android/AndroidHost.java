package org.vikela.android;

import android.content.Context;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.vikela.android.power.Sensors;
import org.vikela.android.power.WakeTimer;
import org.vikela.android.radio.AndroidRadio;
import org.vikela.core.platform.Reading;
import org.vikela.runtime.DeviceHost;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.fieldtest.ContactLog;
import org.vikela.runtime.fieldtest.FieldTester;
import org.vikela.runtime.http.Route;
import org.vikela.runtime.notice.NoticeFeed;
import org.vikela.runtime.odk.OpenRosaRoutes;
import org.vikela.runtime.server.ApiServer;
import org.vikela.runtime.update.UpdateFinder;

/** A handset's radio, sensors, API socket, alarms and notifications. */
record AndroidHost(
    Context context,
    Handset.Ports ports,
    Sensors sensors,
    WakeTimer timer,
    OutageMonitor outages,
    NoticeFeed notices,
    UpdateFinder updates,
    FieldTester fieldTester,
    ContactLog contacts)
    implements DeviceHost<AndroidRadio> {
  /** Android's {@code InetAddress.getLoopbackAddress} is the IPv6 one. */
  private static final String API_HOST = "127.0.0.1";

  @Override
  public AndroidRadio openRadio() {
    return AndroidRadio.create(context, ports.lan());
  }

  @Override
  public Reading takeReading(AndroidRadio radio) {
    return sensors.takeReading(radio.getRemainingJoules(), radio.getMicrosUntilCharge());
  }

  @Override
  @SuppressWarnings("AddressSelection") // The API must have one stable origin.
  public ApiServer startServer(DeviceAccess device, AndroidRadio radio) throws IOException {
    List<Route> odkRoutes = OpenRosaRoutes.createRoutes(device, this::findOdkDestination);
    try {
      return ApiServer.start(new InetSocketAddress(API_HOST, ports.apiPort()), odkRoutes);
    } catch (BindException e) {
      // Another app holds the port. Notes must still travel; the main screen warns about ODK.
      return ApiServer.start(new InetSocketAddress(API_HOST, 0), odkRoutes);
    }
  }

  @Override
  public Optional<String> findOdkDestination() {
    return new OdkSettings(context).findDestination();
  }

  @Override
  public void scheduleWake(long dueMicros) {
    // A baseline excludes the wakes of the device's timers. The timer's periodic alarm ends it.
    boolean baseline = fieldTester.getStatus().running() == FieldTester.Kind.BASELINE_DRAIN;
    timer.scheduleWake(baseline && dueMicros > 0 ? Long.MAX_VALUE : dueMicros);
  }

  @Override
  public void finishStep(DeviceAccess device, boolean committed) {
    outages.recordHeartbeat(sensors.getBootId());
    // The device forgets the value when it reloads its state. Setting it needs no step.
    device.query(
        services -> {
          services.fleet().setOutageMicros(outages.getOutageMicros());
          return true;
        });
    fieldTester.sampleBattery();
    notices.publishNotices(device, committed, Sensors.getBootMicros());
    updates.scheduleCheck(device, Sensors.getBootMicros());
    contacts.recordNeighbors(device);
  }
}
