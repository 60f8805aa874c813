package org.vikela.node;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.runtime.DeviceHost;
import org.vikela.runtime.api.Metrics;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Route;
import org.vikela.runtime.odk.OpenRosaRoutes;
import org.vikela.runtime.server.ApiServer;

/** A JVM process's clock, radio and API socket. */
record LanHost(NodeSettings settings, BootClock clock, BatteryNotices batteryNotices)
    implements DeviceHost<NodeRadio> {
  @Override
  public NodeRadio openRadio() throws IOException {
    try {
      return new NodeRadio(settings);
    } catch (BindException e) {
      throw describeFailure("peer", settings.lan().address(), e);
    }
  }

  @Override
  public Reading takeReading(NodeRadio radio) {
    return new Reading(
        clock.getMicros(),
        System.currentTimeMillis(),
        radio.getRemainingJoules(),
        radio.getMicrosUntilCharge(),
        clock.getBootId(),
        clock.isContinuous());
  }

  @Override
  public Optional<String> findOdkDestination() {
    return Optional.ofNullable(settings.odkDestination());
  }

  @Override
  public ApiServer startServer(DeviceAccess device, NodeRadio radio) throws IOException {
    String odkDestination = settings.odkDestination();
    if (odkDestination != null
        && device.query(services -> services.membership().findMember(odkDestination) == null)) {
      LoggerFactory.getLogger(LanHost.class)
          .warn(
              "The ODK destination '{}' is not in this device's roster. Check its spelling; submissions are refused until a peer or 'vikela program push' brings it",
              odkDestination);
    }
    List<Route> routes = new ArrayList<>(List.of(Metrics.createRoute(radio::listMetrics)));
    if (odkDestination != null) {
      routes.addAll(OpenRosaRoutes.createRoutes(device, this::findOdkDestination));
    }
    try {
      return ApiServer.start(settings.apiAddress(), routes);
    } catch (BindException e) {
      throw describeFailure("API", settings.apiAddress(), e);
    }
  }

  @Override
  public void finishStep(DeviceAccess device, boolean committed) {
    if (!settings.device().radio().budget().equals(RadioProfile.Budget.UNLIMITED)) {
      batteryNotices.logRestriction(
          device.query(services -> services.status().getBatteryState()), clock.getMicros());
    }
  }

  private static IOException describeFailure(
      String purpose, InetSocketAddress address, BindException cause) {
    return new IOException(
        "cannot bind the %s port %s:%d: %s"
            .formatted(purpose, address.getHostString(), address.getPort(), cause.getMessage()),
        cause);
  }
}
