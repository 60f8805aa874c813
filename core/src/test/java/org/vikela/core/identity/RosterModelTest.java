package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.Services;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * Two laptops enrol, move, rename, retire, replace, revoke, restore and push. The oracle is what
 * their operators have asked for, and reads nothing from a roster.
 */
class RosterModelTest {
  private static final int STEP_COUNT = 40;
  private static final int VILLAGE_COUNT = 3;

  private record Handset(String worker, int generation) {}

  /** An enrolment or a move, and the earlier ones that its operator knew of. */
  private record Move(int id, String worker, int village, Set<Integer> earlierIds) {}

  /** What one laptop's operator knows. */
  private record Ledger(Map<Handset, Standing> standings, Map<Integer, Move> moves) {
    Ledger() {
      this(new HashMap<>(), new HashMap<>());
    }

    Ledger mergeWith(Ledger other) {
      other.standings.forEach(this::raiseStanding);
      moves.putAll(other.moves);
      return this;
    }

    void raiseStanding(Handset handset, Standing standing) {
      standings.merge(handset, standing, (old, added) -> Collections.max(List.of(old, added)));
    }

    int countHandsets(String worker) {
      return (int) standings.keySet().stream().filter(key -> key.worker.equals(worker)).count();
    }

    /** Returns the villages of the moves that no other supersedes. */
    List<Integer> listVillages(String worker) {
      List<Move> own = moves.values().stream().filter(move -> move.worker.equals(worker)).toList();
      return own.stream()
          .filter(move -> own.stream().noneMatch(later -> later.earlierIds.contains(move.id)))
          .map(Move::village)
          .distinct()
          .toList();
    }
  }

  private record Backup(Roster roster, Ledger ledger) {}

  private final TestNetwork network = new TestNetwork(2);
  private final Random random = new Random(0);
  private final List<Backup> backups = new ArrayList<>();
  private final List<Integer> villageIndexes = new ArrayList<>();
  private final Map<PublicKeys, Handset> handsetsByKeys = new HashMap<>();
  private int nameCount;

  static LongStream listSeeds() {
    return LongStream.concat(
        LongStream.of(379), LongStream.rangeClosed(1, Long.getLong("roster.seed_count", 60)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void devicesAgreeWithTheOperators(long seed) {
    random.setSeed(seed);
    ProgramAuthority first = network.getProgram().createAuthority();
    Ledger initial = new Ledger();
    for (int village = 0; village < VILLAGE_COUNT; village++) {
      Enrolment relay = new Enrolment("relay-" + village, "Relay", "Village " + village, false);
      villageIndexes.add(first.enroll(relay, createKeys()).villageIndex());
      enrollWorker(first, initial);
    }
    backups.add(new Backup(first.getRoster(), initial));
    Backup[] laptops = {backups.get(0), backups.get(0)};
    Ledger pushed = new Ledger();
    for (int step = 0; step < STEP_COUNT + laptops.length; step++) {
      int number = step < STEP_COUNT ? random.nextInt(laptops.length) : step - STEP_COUNT;
      int draw = step < STEP_COUNT ? random.nextInt(12) : 1;
      Backup state = draw == 0 ? backups.get(random.nextInt(backups.size())) : laptops[number];
      ProgramAuthority laptop =
          new ProgramAuthority(network.getProgram().getProgramKeys(), state.roster);
      Ledger ledger = new Ledger().mergeWith(state.ledger);
      if (draw == 1 || draw == 2) {
        new TestAuthority(network, "", laptop).mergeWith(network.getDevice(0));
        ledger.mergeWith(pushed.mergeWith(ledger));
      } else if (draw > 2) {
        runCommand(laptop, ledger);
      }
      laptops[number] = new Backup(laptop.getRoster(), ledger);
      backups.add(laptops[number]);
    }
    network.runSessions(network.getDevice(0), network.getDevice(1));
    for (TestDevice device : network.getDevices()) {
      verifyHandsets(device.read(Services::membership), pushed);
      verifyVillages(device.read(Services::membership), pushed);
    }
  }

  private void runCommand(ProgramAuthority laptop, Ledger ledger) {
    List<String> workers = ledger.moves.values().stream().map(Move::worker).sorted().toList();
    String worker = workers.get(random.nextInt(workers.size()));
    Handset current = new Handset(worker, ledger.countHandsets(worker) - 1);
    List<Handset> replaced =
        IntStream.range(0, current.generation).mapToObj(at -> new Handset(worker, at)).toList();
    int village = random.nextInt(VILLAGE_COUNT);
    switch (random.nextInt(10)) {
      case 0 -> enrollWorker(laptop, ledger);
      case 1, 2 -> {
        PublicKeys keys = createKeys();
        Member previous = laptop.getDevice(worker);
        laptop.replace(
            previous.enrolment().withVillage(laptop.getVillageName(previous.villageIndex())), keys);
        ledger.raiseStanding(current, Standing.REPLACED);
        addHandset(ledger, keys, new Handset(worker, current.generation + 1));
      }
      case 3 -> {
        laptop.retire(worker);
        ledger.raiseStanding(current, Standing.RETIRED);
      }
      case 4 -> {
        laptop.revoke(worker);
        ledger.raiseStanding(current, Standing.REVOKED);
        replaced.stream()
            .filter(handset -> ledger.standings.get(handset) == Standing.REPLACED)
            .forEach(handset -> ledger.raiseStanding(handset, Standing.REVOKED));
      }
      case 5 -> {
        laptop.revokeReplacedHandsets(worker);
        replaced.forEach(handset -> ledger.raiseStanding(handset, Standing.REVOKED));
      }
      case 6 -> {
        laptop.retireReplacedHandsets(worker);
        replaced.forEach(handset -> ledger.raiseStanding(handset, Standing.RETIRED));
      }
      case 7 -> laptop.renameVillage(villageIndexes.get(village), "Name " + ++nameCount);
      default -> {
        if (ledger.standings.get(current) == Standing.ENROLLED
            && !ledger.listVillages(worker).contains(village)) {
          laptop.editMember(recordMove(laptop, ledger, worker, village));
        }
      }
    }
  }

  private void enrollWorker(ProgramAuthority laptop, Ledger ledger) {
    String worker = "worker-" + ++nameCount;
    PublicKeys keys = createKeys();
    laptop.enroll(recordMove(laptop, ledger, worker, random.nextInt(villageIndexes.size())), keys);
    addHandset(ledger, keys, new Handset(worker, 0));
  }

  private Enrolment recordMove(ProgramAuthority laptop, Ledger ledger, String worker, int village) {
    int id = ++nameCount;
    ledger.moves.put(id, new Move(id, worker, village, new HashSet<>(ledger.moves.keySet())));
    return new Enrolment(worker, worker, laptop.getVillageName(villageIndexes.get(village)), false);
  }

  private void addHandset(Ledger ledger, PublicKeys keys, Handset handset) {
    handsetsByKeys.put(keys, handset);
    ledger.raiseStanding(handset, Standing.ENROLLED);
  }

  /** Each handset has its strongest standing and is told that, and at most one key works. */
  private void verifyHandsets(Membership membership, Ledger ledger) {
    Set<String> workingIds = new HashSet<>();
    handsetsByKeys.forEach(
        (keys, handset) -> {
          Member worker = membership.findMember(handset.worker);
          long incarnation = Member.getFirstIncarnationOf(handset.generation);
          if (worker == null
              || membership.findHandset(worker.index(), incarnation, keys.agreementKey()) == null) {
            return;
          }
          Standing expected = ledger.standings.get(handset);
          assertThat(membership.getStanding(worker.index(), incarnation))
              .as("the standing of %s", handset)
              .isEqualTo(expected);
          List<RosterEntry> proof =
              membership.listWithdrawalProof(worker.index(), keys.agreementKey());
          if (proof.isEmpty()) {
            assertThat(expected).as("%s, which works", handset).isEqualTo(Standing.ENROLLED);
            assertThat(workingIds.add(handset.worker)).as("%s is alone", handset).isTrue();
          } else if (expected == Standing.REVOKED) {
            assertThat(proof.get(0).listRevokedGenerations()).contains(handset.generation);
          }
        });
    ledger.standings.forEach(
        (handset, standing) -> {
          if (standing == Standing.ENROLLED) {
            assertThat(workingIds).contains(handset.worker);
          }
        });
  }

  /** Each worker is where an operator last put her, and each village has one name. */
  private void verifyVillages(Membership membership, Ledger ledger) {
    for (Move move : ledger.moves.values()) {
      Member worker = membership.findMember(move.worker);
      if (!worker.revoked()) {
        int village = villageIndexes.indexOf(worker.villageIndex());
        assertThat(village)
            .as("the village of %s", move.worker)
            .isIn(ledger.listVillages(move.worker));
        assertThat(worker.enrolment().village())
            .isEqualTo(membership.findMember("relay-" + village).enrolment().village());
      }
    }
  }

  private PublicKeys createKeys() {
    byte[] seed = new byte[PrivateKeys.SEED_BYTES];
    random.nextBytes(seed);
    return new PrivateKeys(seed).getPublicKeys();
  }
}
