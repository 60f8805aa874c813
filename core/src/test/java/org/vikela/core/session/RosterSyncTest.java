package org.vikela.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.Services;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.EntrySet;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** One session merges any two sets, at a cost that follows their difference. */
class RosterSyncTest {
  private static final int SHARED_COUNT = 2_000;
  private static final int ENTRY_BYTES = 200;
  private static final int SEARCH_BYTES = 1_500;

  private final TestNetwork network = new TestNetwork(2);
  private final TestDevice first = network.getDevice(0);
  private final TestDevice second = network.getDevice(1);
  private final Random random = new Random(1);
  private long frameBytes;

  @ParameterizedTest
  @CsvSource({"1, 1, false", "300, 40, false", "0, 1, true", "300, 300, true"})
  void sessionSendsLittleMoreThanTheDifference(int firstCount, int secondCount, boolean delegated) {
    TestAuthority headquarters = new TestAuthority(network);
    enrollDevices(headquarters, "shared", SHARED_COUNT);
    TestAuthority other =
        delegated ? headquarters.delegateLaptop("team", "") : headquarters.copyLaptop("copy");
    headquarters.pushRoster(first, second);
    network.runSessions(first, second);
    long equalBytes = measureSession();
    enrollDevices(headquarters, "first", firstCount);
    enrollDevices(other, "second", secondCount);
    headquarters.pushRoster(first);
    other.pushRoster(second);

    long mergeBytes = measureSession();

    assertThat(getEntries(first).getCount()).isEqualTo(getEntries(second).getCount());
    assertThat(getEntries(first).getDigest()).isEqualTo(getEntries(second).getDigest());
    assertThat(mergeBytes - equalBytes)
        .isLessThan(SEARCH_BYTES + (firstCount + secondCount) * ENTRY_BYTES);
  }

  private long measureSession() {
    frameBytes = 0;
    network
        .getRadio()
        .setFrameFilter(
            (sender, frame) -> {
              frameBytes += frame.length;
              return frame;
            });
    network.runSessions(first, second);
    return frameBytes;
  }

  private void enrollDevices(TestAuthority laptop, String prefix, int count) {
    for (int number = 0; number < count; number++) {
      byte[] seed = new byte[PrivateKeys.SEED_BYTES];
      random.nextBytes(seed);
      laptop
          .getAuthority()
          .enroll(
              new Enrolment(prefix + number, "Name", "village-0", false),
              new PrivateKeys(seed).getPublicKeys());
    }
  }

  private static EntrySet getEntries(TestDevice device) {
    return device.read(Services::membership).getRoster().getEntrySet();
  }
}
