package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.message.InboxHistory.Status;
import org.vikela.core.testing.TestDevice;

/** Properties of seeded histories. {@code -Dinbox.seed_count} sets how many. */
class InboxPropertiesTest {
  private static final int ACTION_COUNT = 60;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("inbox.seed_count", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void datesRebootsAndPausesChangeNoStatus(long seed) {
    InboxHistory exact = new InboxHistory(seed, false);
    InboxHistory disturbed = new InboxHistory(seed, false);
    Random clockRandom = new Random(~seed);

    for (int count = 0; count < ACTION_COUNT; count++) {
      disturbed.disturbClocks(clockRandom);
      exact.runAction();
      disturbed.runAction();

      assertThat(readAllStatuses(disturbed))
          .as("%s", exact.actions)
          .isEqualTo(readAllStatuses(exact));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void membersWithEqualFactsShowEqualStatuses(long seed) {
    InboxHistory history = new InboxHistory(seed, true);
    for (int count = 0; count < ACTION_COUNT; count++) {
      history.runAction();
      history.checkRetractions();
      history.checkReaders();
    }

    history.synchronizeMembers();

    history.checkRetractions();
    history.checkReaders();
    history.checkAgreement();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deletionChangesNoOtherStatus(long seed) {
    InboxHistory kept = new InboxHistory(seed, false);
    InboxHistory deleted = new InboxHistory(seed, false);
    Random random = new Random(~seed);
    List<Integer> deletedSerials = new ArrayList<>();
    int deletionStep = random.nextInt(ACTION_COUNT);
    for (int count = 0; count < ACTION_COUNT; count++) {
      if (count == deletionStep) {
        deletedSerials.addAll(deleted.deleteRandomNotes(random));
        kept.ignoredSerials.addAll(deletedSerials);
        deleted.ignoredSerials.addAll(deletedSerials);
      }
      kept.runAction();
      deleted.runAction();

      assertThat(readAllStatuses(deleted))
          .as("%s, deleting %s at action %d", kept.actions, deletedSerials, deletionStep)
          .isEqualTo(readAllStatuses(kept));
    }
  }

  private static List<Map<Integer, Status>> readAllStatuses(InboxHistory history) {
    List<Map<Integer, Status>> statuses = new ArrayList<>();
    for (TestDevice member : history.members) {
      statuses.add(history.readStatuses(member));
    }
    return statuses;
  }
}
