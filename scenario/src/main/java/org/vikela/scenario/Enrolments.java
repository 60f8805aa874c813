package org.vikela.scenario;

import java.util.List;
import java.util.function.Consumer;

/** Removes the parts of encounters that precede a device's enrolment, for the oracle too. */
record Enrolments(List<DeviceSpec> devices) {
  void clipContact(Contact row, Consumer<Contact> consumer) {
    long enrolledMicros =
        Math.max(
            devices.get(row.deviceA()).enrolledMicros(),
            devices.get(row.deviceB()).enrolledMicros());
    if (enrolledMicros <= row.startMicros()) {
      consumer.accept(row);
    } else if (enrolledMicros < row.endMicros()) {
      consumer.accept(
          new Contact(
              enrolledMicros, row.endMicros(), row.deviceA(), row.deviceB(), row.bytesPerSecond()));
    }
  }

  void clipAttendance(Attendance row, Consumer<Attendance> consumer) {
    long enrolledMicros = devices.get(row.device()).enrolledMicros();
    if (enrolledMicros <= row.startMicros()) {
      consumer.accept(row);
    } else if (enrolledMicros < row.endMicros()) {
      consumer.accept(row.withInterval(enrolledMicros, row.endMicros()));
    }
  }
}
