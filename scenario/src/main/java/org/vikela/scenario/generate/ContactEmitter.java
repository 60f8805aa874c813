package org.vikela.scenario.generate;

import java.util.function.Consumer;
import org.vikela.scenario.Contact;

/** Emits the contacts of a mobility model that lie within the scenario. Times are seconds. */
record ContactEmitter(
    Sampler sampler, Absences absences, int dayCount, Consumer<Contact> consumer) {
  private static final double MIN_LENGTH_S = 20;
  private static final double MAX_LENGTH_S = 300;

  void emitInterval(double startSeconds, double endSeconds, int deviceA, int deviceB) {
    if (deviceA != deviceB && startSeconds >= 0 && endSeconds < dayCount * Sampler.DAY_S) {
      consumer.accept(
          new Contact(
              Sampler.roundToMicros(startSeconds),
              Sampler.roundToMicros(endSeconds),
              deviceA,
              deviceB));
    }
  }

  /** Emits a contact of random length. */
  void emitContact(double startSeconds, int deviceA, int deviceB) {
    emitInterval(
        startSeconds,
        startSeconds + sampler.nextLogUniform(MIN_LENGTH_S, MAX_LENGTH_S),
        deviceA,
        deviceB);
  }

  /** Emits a contact if {@code resident} is in its village. */
  void emitVisit(double startSeconds, int visitor, int resident) {
    if (isHome(resident, startSeconds)) {
      emitContact(startSeconds, visitor, resident);
    }
  }

  /** Emits a contact if both devices are in their village. */
  void emitHomeContact(double startSeconds, int deviceA, int deviceB) {
    if (isHome(deviceA, startSeconds)) {
      emitVisit(startSeconds, deviceA, deviceB);
    }
  }

  private boolean isHome(int device, double startSeconds) {
    return !absences.isAbsent(device, startSeconds, startSeconds + MAX_LENGTH_S);
  }
}
