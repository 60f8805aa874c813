package org.vikela.core.burn;

import java.util.List;
import org.vikela.core.fleet.DeviceReport;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

/** Checks that no fault of a run has stopped a device's reports. */
final class FleetCheck {
  private FleetCheck() {}

  /** Requires that all pairs of enrolled devices have met. */
  static void verifyReportsArrive(World world, TestAuthority authority) {
    List<TestDevice> devices = world.listEnrolled();
    List<Integer> versions =
        devices.stream()
            .map(device -> device.read(services -> services.membership().getVersion()))
            .toList();
    world.assertTrue(
        versions.stream().distinct().count() == 1, "the roster versions differ", versions);
    // After disk losses, a revoked headquarters can be the only device that has its revocation.
    if (getHeadquarters(world).read(services -> services.membership().isWithdrawn())) {
      world.countEvent("revocation known only to headquarters");
      authority.pushRoster(devices.toArray(TestDevice[]::new));
    }
    TestDevice headquarters = getHeadquarters(world);
    for (TestDevice device : devices) {
      if (!device.equals(headquarters)) {
        world.network.runFor(Micros.MINUTE);
        long startMicros = world.network.getNowMicros();
        world.network.runSessions(device, headquarters);
        DeviceReport report =
            headquarters
                .read(services -> services.fleet().listReports(0, Member.MAX_VERSION))
                .stream()
                .filter(listed -> listed.member().index() == device.getIndex())
                .findFirst()
                .orElseThrow();
        world.assertTrue(
            report.latest() != null
                && report.latest().age().minimumMicros()
                    <= world.network.getNowMicros() - startMicros,
            "headquarters has no new report from a device that it has just met",
            report);
      }
    }
  }

  private static TestDevice getHeadquarters(World world) {
    return world.network.getDevice(
        world.listEnrolled().get(0).read(services -> services.fleet().getHeadquarters().index()));
  }
}
