package org.vikela.core.message.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.wire.ByteReader;

/** Properties of statuses under any history of statements and merges. */
class StatusFactsTest {
  private static final int SEED_COUNT = 500;
  private static final int REPLICA_COUNT = 4;
  private static final int ACTION_COUNT = 24;

  private record Made(StatusRequest request, int authorIndex, long wallMillis) {}

  private final Map<Long, Made> statementsById = new HashMap<>();

  @Test
  void aStatusWasSetBySomebodyAndChangesBackOnlyByACorrection() {
    int regressionCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Facts> replicas = new ArrayList<>(Collections.nCopies(REPLICA_COUNT, Facts.NONE));
      for (int action = 0; action < ACTION_COUNT; action++) {
        int replica = random.nextInt(REPLICA_COUNT);
        NoteStatus before = StatusFacts.resolveStatus(replicas.get(replica));
        Facts added =
            random.nextBoolean()
                ? makeStatement(before, replica, random)
                : replicas.get(random.nextInt(REPLICA_COUNT));
        replicas.set(replica, replicas.get(replica).mergeWith(added));

        NoteStatus after = StatusFacts.resolveStatus(replicas.get(replica));
        after.statements().forEach(this::verifyMade);
        ReferralState previous = before.findState();
        if (previous != null && !after.hasReached(previous)) {
          regressionCount++;
          long previousId = before.listValid().get(before.listValid().size() - 1).id();
          assertThat(after.statements())
              .anyMatch(
                  statement -> getMade(statement.id()).request.replacedIds().contains(previousId));
        }
      }
    }
    assertThat(regressionCount).isPositive();
  }

  @Test
  void equalFactsGiveEqualStatusesInAnyOrder() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Facts> sent = new ArrayList<>();
      Facts all = Facts.NONE;
      for (int action = 0; action < 6; action++) {
        Facts known = sent.isEmpty() ? Facts.NONE : sent.get(random.nextInt(sent.size()));
        Facts stated =
            known.mergeWith(makeStatement(StatusFacts.resolveStatus(known), action, random));
        sent.add(StatusFacts.selectSentFacts(stated));
        all = all.mergeWith(stated);
      }
      sent.addAll(List.copyOf(sent));
      Collections.shuffle(sent, random);

      Facts received =
          sent.stream()
              .map(facts -> Facts.read(new ByteReader(facts.encode())))
              .reduce(Facts.NONE, Facts::mergeWith);

      assertThat(StatusFacts.resolveStatus(received)).isEqualTo(StatusFacts.resolveStatus(all));
    }
  }

  @Test
  void aDestinationCannotStateTheFactsOfTheSender() {
    Facts forged = Facts.NONE.withVersion(Fact.FOLLOWED_UP, 1, 1).with(Fact.STATUS_EXPECTED);

    assertThat(StatusFacts.selectSentFacts(forged)).isEqualTo(Facts.NONE);
  }

  private Facts makeStatement(NoteStatus known, int authorIndex, Random random) {
    List<ReferralState> outcomes =
        Arrays.stream(ReferralState.values()).filter(ReferralState::isOutcome).toList();
    long id = statementsById.size() + 100L;
    StatusRequest request =
        new StatusRequest(
            outcomes.get(random.nextInt(outcomes.size())),
            "instructions " + id,
            random.nextBoolean() ? null : 20_000L + random.nextInt(99),
            known.listValid().stream()
                .filter(statement -> random.nextInt(3) == 0)
                .map(NoteStatus.Statement::id)
                .toList(),
            null);
    long wallMillis = 1_000L * random.nextInt(4);
    statementsById.put(id, new Made(request, authorIndex, wallMillis));
    Facts facts = StatusFacts.encodeStatement(id, request, authorIndex, wallMillis);
    for (long replacedId : request.replacedIds()) {
      facts = facts.withVersion(Fact.STATUS_REPLACED, replacedId, id);
    }
    return facts;
  }

  private Made getMade(long id) {
    return Objects.requireNonNull(statementsById.get(id));
  }

  private void verifyMade(NoteStatus.Statement statement) {
    Made made = getMade(statement.id());
    Long correctionId = statement.replacedById();
    assertThat(statement.state()).isEqualTo(made.request.state());
    assertThat(statement.authorIndex()).isEqualTo(made.authorIndex);
    assertThat(statement.wallMillis()).isEqualTo(made.wallMillis);
    assertThat(statement.followUpDay()).isEqualTo(made.request.followUpDay());
    assertThat(statement.instructions())
        .isEqualTo(correctionId == null ? made.request.instructions() : "");
    if (correctionId != null) {
      assertThat(getMade(correctionId).request.replacedIds()).contains(statement.id());
    }
  }
}
