package org.vikela.runtime.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class LanSocketsTest {
  @Test
  void addressWithNoConfiguredBroadcastUsesThatOfItsSubnet() throws Exception {
    InetAddress address = InetAddress.getByName("10.1.2.3");
    InetAddress unset = InetAddress.getByName("0.0.0.0");

    assertThat(LanSockets.findBroadcastAddress(address, 24, unset)).hasToString("/10.1.2.255");
    assertThat(LanSockets.findBroadcastAddress(address, 32, unset)).isNull();
    assertThat(LanSockets.findBroadcastAddress(address, 24, null)).isNull();
  }

  @Test
  void listsNoAddressIfAndroidThrowsForAVirtualInterface() {
    LanSockets.InterfaceSource source =
        () -> {
          throw new NullPointerException("the virtual interface has no parent");
        };

    assertThat(LanSockets.listLocalAddresses(source)).isEmpty();
  }

  @Test
  void listsNoAddressIfAndroidReturnsNull() {
    assertThat(LanSockets.listLocalAddresses(() -> null)).isEmpty();
  }
}
