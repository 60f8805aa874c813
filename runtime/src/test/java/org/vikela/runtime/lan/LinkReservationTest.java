package org.vikela.runtime.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.RadioProfile;
import org.vikela.runtime.radio.EnergyBudget;
import org.vikela.runtime.radio.LinkContext;
import org.vikela.runtime.radio.LinkTable;

class LinkReservationTest {
  private final LinkTable links =
      new LinkTable(
          new LinkContext(1, 1, new EnergyBudget(RadioProfile.LAN, () -> 0), events -> {}));

  @Test
  void callerCannotTakeTheLastLinkFromAPendingDial() {
    Socket dial = new Socket();
    links.addDial(1, dial, false);

    assertThat(addLink(2, new Socket(), false)).isFalse();
    assertThat(addLink(1, dial, true)).isTrue();
  }

  @Test
  void dialOverAnUplinkReservesNoLink() {
    links.addDial(1, new Socket(), true);

    assertThat(addLink(2, new Socket(), false)).isTrue();
  }

  private boolean addLink(int address, Socket socket, boolean initiator) {
    return links.addLink(address, socket, SocketStream.ofCallee(socket, false), initiator, true)
        != null;
  }
}
