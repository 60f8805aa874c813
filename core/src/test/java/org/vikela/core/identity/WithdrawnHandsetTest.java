package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** A handset that knows of its retirement or replacement stays in range of the clinic. */
class WithdrawnHandsetTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice clinic = network.getDevice(0);
  private final TestDevice handset = network.getDevice(1);
  private int frameCount;

  @Test
  void replacedHandsetIsDialedOnlyToLearnOfItsRevocation() {
    authority.enrollReplacement(handset);
    verifyRevocationLocks();
  }

  @Test
  void retiredHandsetIsDialedOnlyToLearnOfItsRevocation() {
    authority.getAuthority().retire(handset.getDeviceId());
    verifyRevocationLocks();
  }

  private void verifyRevocationLocks() {
    authority.pushRoster(clinic);
    network.getRadio().startContact(clinic, handset);
    network.runUntil(
        () -> handset.read(services -> services.membership().isWithdrawn()), Micros.HOUR);
    network.runFor(Micros.MINUTE);
    network
        .getRadio()
        .setFrameFilter(
            (sender, frame) -> {
              frameCount++;
              return frame;
            });
    network.runFor(Micros.DAY);
    assertThat(frameCount).as("frames before the revocation").isZero();

    authority.revokeDevice(handset);
    authority.pushRoster(clinic);
    network.runFor(Micros.HOUR);

    assertThat(handset.<Boolean>read(services -> services.messages().getLock().isLocked()))
        .as("locked")
        .isTrue();
    frameCount = 0;
    network.runFor(Micros.DAY);
    assertThat(frameCount).as("frames after the revocation").isZero();
  }
}
