package org.vikela.scenario;

import java.util.List;
import java.util.function.Consumer;

/** Removes the parts of encounters in which a device is not enrolled, for the oracle too. */
record Enrolments(List<DeviceSpec> devices) {
  void clipContact(Contact row, Consumer<Contact> consumer) {
    Lifecycle first = devices.get(row.deviceA()).lifecycle();
    Lifecycle second = devices.get(row.deviceB()).lifecycle();
    long startMicros =
        Math.max(row.startMicros(), Math.max(first.enrolledMicros(), second.enrolledMicros()));
    long endMicros =
        Math.min(row.endMicros(), Math.min(first.revokedMicros(), second.revokedMicros()));
    if (startMicros == row.startMicros() && endMicros == row.endMicros()) {
      consumer.accept(row);
    } else if (startMicros < endMicros) {
      consumer.accept(
          new Contact(startMicros, endMicros, row.deviceA(), row.deviceB(), row.bytesPerSecond()));
    }
  }

  void clipCoverage(Coverage row, Consumer<Coverage> consumer) {
    Lifecycle lifecycle = devices.get(row.device()).lifecycle();
    consumer.accept(
        row.withInterval(
            Math.max(row.startMicros(), lifecycle.enrolledMicros()),
            Math.min(row.endMicros(), lifecycle.revokedMicros())));
  }

  void clipAttendance(Attendance row, Consumer<Attendance> consumer) {
    Lifecycle lifecycle = devices.get(row.device()).lifecycle();
    long startMicros = Math.max(row.startMicros(), lifecycle.enrolledMicros());
    long endMicros = Math.min(row.endMicros(), lifecycle.revokedMicros());
    if (startMicros == row.startMicros() && endMicros == row.endMicros()) {
      consumer.accept(row);
    } else if (startMicros < endMicros) {
      consumer.accept(row.withInterval(startMicros, endMicros));
    }
  }
}
