package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestDevice;

/** A note whose predecessor only members who are absent have. */
class TransitClaimTest extends FacilityFixture {
  @ParameterizedTest
  @CsvSource({"true,false", "false,false", "true,true", "false,true"})
  void oldestPendingNoteIsShownThroughACarrierOrAHub(boolean overUplinks, boolean hasSpareTokens) {
    sendNote(worker, "first", Priority.ROUTINE, 30 * Micros.DAY);
    network.runSessions(worker, secondCarrier);
    network.runSessions(
        secondCarrier, dayNurse, nightNurse, secondCarrier, dayNurse, secondCarrier);
    network.runFor(Micros.HOUR);
    long messageId = sendNote(worker, "second", Priority.ROUTINE, 30 * Micros.DAY);
    if (!hasSpareTokens) {
      discardSpareTokens(copy -> copy.getMessageId() == messageId);
    }
    network.runSessions(secondCarrier, worker);
    addMember(newNurse);
    authority.pushRoster(worker, carrier, newNurse);
    // The first note's receipt, which would also prove that it was shown, is forgotten.
    network.runFor(9 * Micros.DAY);

    network.getRadio().useMeteredUplinks();
    for (TestDevice device : List.of(worker, newNurse)) {
      if (overUplinks) {
        network.getRadio().startUplink(device, carrier);
      } else {
        network.getRadio().startContact(device, carrier);
      }
    }
    network.runFor(3 * Micros.HOUR);

    assertThat(readEntries(newNurse)).contains("second");
  }
}
