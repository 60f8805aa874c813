package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.vikela.core.Services;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** One seed's random commands on three laptops, and a ledger of what their operators have done. */
final class LaptopHistory {
  enum Mode {
    /** Every laptop has the programme's key. */
    COPIED,
    /** As {@link #COPIED}, but all choose the same indexes. */
    COLLIDING,
    /** Two have delegated keys, and the last is revoked midway. */
    DELEGATED
  }

  private static final int STEP_COUNT = 70;
  private static final List<String> IDS = List.of("amina", "grace", "joy", "juma", "mercy");
  private static final List<String> FACILITY_IDS = List.of("ward", "clinic");
  private static final List<String> VILLAGES = List.of("village-0", "Kisian", "Maseno");

  private final TestNetwork network = new TestNetwork(3);
  private final Random random;
  private final Mode mode;
  private final Set<String> events;
  private final List<PrivateKeys> laptopKeys = new ArrayList<>();
  private final List<ProgramAuthority> laptops = new ArrayList<>();
  private final List<Roster> backups = new ArrayList<>();
  private final Map<Long, RosterEntry> entries = new LinkedHashMap<>();
  private final Map<Long, PrivateKeys> handsets = new HashMap<>();

  /** The ids of the keys that an operator has withdrawn with a key that is never revoked. */
  private final Set<Long> withdrawnKeyIds = new HashSet<>();

  private final Map<List<Integer>, String> idsByDeviceAndIndex = new HashMap<>();
  private final Set<List<Long>> endedKeysByDevice = new HashSet<>();

  LaptopHistory(long seed, Mode mode, Set<String> events) {
    random = new Random(seed);
    this.mode = mode;
    this.events = events;
    PrivateKeys programKeys = network.getProgram().getProgramKeys();
    ProgramAuthority first = network.getProgram().createAuthority();
    first.enroll(createEnrolment("amina"), createHandset());
    first.enroll(createEnrolment("grace"), createHandset());
    first.createFacility(createEnrolment("ward"), List.of("amina", "grace"));
    for (int number = 0; number < 3; number++) {
      boolean isDelegated = mode == Mode.DELEGATED && number > 0;
      laptopKeys.add(isDelegated ? createKeys() : programKeys);
      if (isDelegated) {
        first
            .getDelegationIssuer()
            .grantDelegation("team-" + number, "", laptopKeys.get(number).getPublicKeys());
      }
    }
    recordEntries(first);
    IntStream.range(0, 3).forEach(number -> laptops.add(openLaptop(number, backups.get(0))));
  }

  void runHistory() {
    for (int step = 0; step < STEP_COUNT; step++) {
      int number = random.nextInt(laptops.size());
      int draw = random.nextInt(20);
      if (mode == Mode.DELEGATED && step == STEP_COUNT / 2) {
        laptops.get(0).getDelegationIssuer().revokeDelegation("team-2", entry -> true);
        recordEntries(laptops.get(0));
      } else if (draw < 13) {
        runCommand(number);
      } else if (draw < 14) {
        laptops.set(number, openLaptop(number, pickFrom(backups)));
      } else if (draw < 16) {
        laptops.get(number).getMerger().mergeRoster(pickFrom(backups).getLog());
        laptops.get(number).getMerger().repairRoster();
        recordEntries(laptops.get(number));
      } else if (draw < 18) {
        deliverEntries(pickFrom(network.getDevices()), 6);
      } else {
        int first = random.nextInt(3);
        network.runSessions(network.getDevice(first), network.getDevice((first + 1) % 3));
        assertThat(getRoster(network.getDevice(first)).getEntrySet().getDigest())
            .as("the digest after one session")
            .isEqualTo(getRoster(network.getDevice((first + 1) % 3)).getEntrySet().getDigest());
      }
      network.getDevices().forEach(this::verifyMonotonicity);
    }
    verifyConvergence();
  }

  private void runCommand(int number) {
    ProgramAuthority laptop = laptops.get(number);
    String id = pickFrom(IDS);
    Roster before = laptop.getRoster();
    Member known = laptop.findMember(id);
    try {
      int command = known == null ? 0 : random.nextInt(1, 11);
      switch (command) {
        case 0 -> laptop.enroll(createEnrolment(id), createHandset());
        case 1, 2 -> laptop.replace(known.enrolment(), createHandset());
        case 3 -> laptop.revoke(id);
        case 4 -> laptop.retire(id);
        case 5 -> laptop.editMember(createEnrolment(id));
        case 6, 7 -> joinFacility(laptop, id);
        case 8 -> {
          laptop.removeFacilityMembers(pickFrom(FACILITY_IDS), List.of(id));
          events.add("member removed");
        }
        case 9 -> addHub(laptop, before, known);
        default -> signCuts(laptop);
      }
      if (command >= 1 && command <= 4 && (mode != Mode.DELEGATED || number < 2)) {
        withdrawnKeyIds.add(getKeyId(before, known));
      }
    } catch (IllegalArgumentException e) {
      // The command is refused, and a real laptop saves none of it.
      laptops.set(number, openLaptop(number, before));
      return;
    }
    recordEntries(laptop);
  }

  private static long getKeyId(Roster roster, Member device) {
    return roster.getHistory(device.index()).splitClaims().stream()
        .filter(
            claim -> claim.getMember().enrolment().deviceId().equals(device.enrolment().deviceId()))
        .map(claim -> claim.getKeyEntry().getKeys())
        .findFirst()
        .orElse(roster.getKeys(device))
        .getId();
  }

  private void joinFacility(ProgramAuthority laptop, String id) {
    String facilityId = pickFrom(FACILITY_IDS);
    if (laptop.findMember(facilityId) == null) {
      laptop.createFacility(createEnrolment(facilityId), List.of(id));
    } else {
      laptop.addFacilityMembers(facilityId, List.of(id));
    }
  }

  private static void addHub(ProgramAuthority laptop, Roster roster, Member device) {
    List<Hub> hubs = new ArrayList<>(roster.getSettings().hubs());
    Hub hub = new Hub(device.index(), "hub-" + device.index());
    if (!hubs.contains(hub)) {
      hubs.add(hub);
      laptop.setSettings(roster.getSettings().withHubs(hubs));
    }
  }

  private void signCuts(ProgramAuthority laptop) {
    for (Member handset : laptop.getCuts().listFormerPublishers()) {
      laptop.signCut(handset, new CatalogCut(CatalogCut.State.SIGNED, Set.of(random.nextLong())));
      events.add("cut signed");
    }
  }

  /**
   * An index keeps its id, and a key that a device has seen end stays ended. A shared index ends
   * none.
   */
  private void verifyMonotonicity(TestDevice device) {
    Roster roster = getRoster(device);
    roster.listConflicts().forEach(conflict -> events.add(conflict.kind().name()));
    for (Member member : roster.getMembers()) {
      String id = member.enrolment().deviceId();
      assertThat(
              idsByDeviceAndIndex.computeIfAbsent(
                  List.of(device.getIndex(), member.index()), key -> id))
          .as("the id at an index")
          .isEqualTo(id);
      if (member.isFacility()
          || mode == Mode.DELEGATED
          || roster.getHistory(member.index()).isSuspended()) {
        continue;
      }
      for (RosterEntry entry : roster.listEntries(member.index())) {
        List<Long> key = List.of((long) device.getIndex(), entry.getKeys().getId());
        if (member.revoked() || roster.getKeys(member).getId() != entry.getKeys().getId()) {
          endedKeysByDevice.add(key);
        } else {
          assertThat(endedKeysByDevice).as("ended keys").doesNotContain(key);
        }
      }
    }
  }

  private void verifyConvergence() {
    ProgramAuthority headquarters = laptops.get(0);
    headquarters.getMerger().mergeEntries(new ArrayList<>(entries.values()));
    headquarters.getMerger().repairRoster();
    recordEntries(headquarters);
    Roster merged = headquarters.getRoster();
    deliverEntries(network.getDevice(0), entries.size());
    deliverEntries(network.getDevice(1), entries.size() / 2);
    network.runSessions(network.getDevice(1), network.getDevice(0), network.getDevice(2));
    network.getDevice(2).boot();
    for (TestDevice device : network.getDevices()) {
      verifyMonotonicity(device);
      assertThat(describeState(getRoster(device))).isEqualTo(describeState(merged));
    }
    Set<Long> liveKeyIds = new HashSet<>();
    Map<String, Integer> villageIndexes = new HashMap<>();
    for (Member member : merged.getMembers()) {
      if (member.isActiveDevice()) {
        liveKeyIds.add(merged.getKeys(member).getId());
      } else if (!member.revoked()) {
        verifyFacilityKey(merged, member);
      }
      if (!member.revoked()) {
        assertThat(
                villageIndexes.computeIfAbsent(
                    member.enrolment().village(), name -> member.villageIndex()))
            .isEqualTo(member.villageIndex());
      }
      if (!merged.getHistory(member.index()).listCutEntries().isEmpty()) {
        events.add("entry void");
      }
    }
    assertThat(villageIndexes.values()).doesNotHaveDuplicates();
    assertThat(liveKeyIds).as("keys in force").noneMatch(withdrawnKeyIds::contains);
    assertThat(merged.listConflicts())
        .map(RosterConflict::kind)
        .doesNotContain(RosterConflict.Kind.SHARED_INDEX, RosterConflict.Kind.FACILITY_KEY);
    verifyAdditions(merged);
    verifyGroupKey(merged, liveKeyIds);
  }

  /** Exactly the members can get the latest key, and they have every key that was ever in use. */
  private void verifyFacilityKey(Roster roster, Member facility) {
    List<RosterEntry> history = roster.listEntries(facility.index());
    history.addAll(roster.getHistory(facility.index()).listCutEntries());
    Set<Long> memberKeyIds = new HashSet<>();
    for (int index : facility.facility().memberIndexes()) {
      assertThat(roster.findMember(index).revoked()).as("a member is revoked").isFalse();
      long keyId = roster.getKeys(roster.findMember(index)).getId();
      memberKeyIds.add(keyId);
      FacilityKeyring keyring = new FacilityKeyring(roster, handsets.get(keyId), index);
      for (RosterEntry entry : history) {
        assertThat(keyring.listKeys(facility.index(), entry.getMember().facility().keyGeneration()))
            .as("a member's keys")
            .anyMatch(keys -> keys.getPublicKeys().getId() == entry.getKeys().getId());
      }
    }
    List<PrivateKeys> outsiders = new ArrayList<>(handsets.values());
    outsiders.removeIf(keys -> memberKeyIds.contains(keys.getPublicKeys().getId()));
    if (mode == Mode.DELEGATED) {
      outsiders.add(laptopKeys.get(2));
    }
    for (RosterEntry entry : entries.values()) {
      if (entry.getKeys().getId() == roster.getKeys(facility).getId()) {
        assertThat(outsiders).noneMatch(keys -> FacilityKeys.unwrapKeys(entry, keys) != null);
      }
    }
  }

  /** No hub is dropped, and no signed cut. */
  private void verifyAdditions(Roster merged) {
    for (Roster backup : backups) {
      assertThat(merged.getSettings().hubs()).containsAll(backup.getSettings().hubs());
      for (Member handset : new CatalogCuts(backup).listFormerPublishers()) {
        CatalogCut cut = new CatalogCuts(merged).getCut(handset.index(), handset.generation());
        if (mode == Mode.COPIED
            && backup.getStanding(handset.index(), handset.generation()) == Standing.REVOKED) {
          assertThat(cut.keepsAllEntries()).as("a revoked publisher keeps all").isFalse();
        }
      }
    }
  }

  /** A handset has at most the group key of a roster in which it was in force. */
  private void verifyGroupKey(Roster merged, Set<Long> liveKeyIds) {
    for (Roster backup : backups) {
      if (backup.getMembers().stream()
          .filter(Member::isActiveDevice)
          .anyMatch(member -> !liveKeyIds.contains(backup.getKeys(member).getId()))) {
        assertThat(getKeyGeneration(merged)).isGreaterThan(getKeyGeneration(backup));
      }
    }
  }

  private static int getKeyGeneration(Roster roster) {
    GroupKey key = roster.getLog().findGroupKey();
    return key == null ? 0 : key.getGeneration();
  }

  /** A suspended index keeps the id that its holder had first, so only its end is compared. */
  private static Map<String, Object> describeState(Roster roster) {
    Map<String, Object> state = new HashMap<>();
    state.put("digest", roster.getEntrySet().getDigest());
    state.put("version", roster.getVersion());
    state.put("settings", roster.getSettings());
    state.put("conflicts", new HashSet<>(roster.listConflicts()));
    state.put("headquarters", Headquarters.findDevice(roster));
    for (Member member : roster.getMembers()) {
      boolean suspended = roster.getHistory(member.index()).isSuspended();
      List<Object> facts = new ArrayList<>(List.of(member.revoked()));
      if (!suspended) {
        facts.addAll(List.of(member, roster.getKeys(member).getId()));
        facts.add(roster.getVillageSize(member.villageIndex()));
        for (int generation = 0; generation <= member.generation(); generation++) {
          facts.add(roster.getStanding(member.index(), generation));
          facts.add(new CatalogCuts(roster).getCut(member.index(), generation));
        }
      }
      state.put("index " + member.index(), facts);
    }
    for (String id : IDS) {
      Member member = roster.findMember(id);
      state.put(id, member == null || member.revoked() ? -1 : member.index());
    }
    return state;
  }

  private void deliverEntries(TestDevice device, int count) {
    List<RosterEntry> shuffled = new ArrayList<>(entries.values());
    Collections.shuffle(shuffled, random);
    device.call(
        services -> {
          services.membership().acceptEntries(shuffled.subList(0, count));
          return true;
        });
  }

  private ProgramAuthority openLaptop(int number, Roster roster) {
    ProgramAuthority laptop = new ProgramAuthority(laptopKeys.get(number), roster);
    return mode == Mode.COLLIDING ? laptop.useConsecutiveIndexes() : laptop;
  }

  private void recordEntries(ProgramAuthority laptop) {
    Roster roster = laptop.getRoster();
    backups.add(roster);
    for (int position = 0; position < roster.getLog().getEntryCount(); position++) {
      RosterEntry entry = roster.getLog().readEntry(position);
      entries.put(entry.getId(), entry);
    }
  }

  private Enrolment createEnrolment(String id) {
    boolean publisher = IDS.contains(id) && random.nextInt(3) == 0;
    return new Enrolment(id, "Name " + random.nextInt(2), pickFrom(VILLAGES), publisher);
  }

  private PublicKeys createHandset() {
    PrivateKeys keys = createKeys();
    handsets.put(keys.getPublicKeys().getId(), keys);
    return keys.getPublicKeys();
  }

  private PrivateKeys createKeys() {
    byte[] seed = new byte[PrivateKeys.SEED_BYTES];
    random.nextBytes(seed);
    return new PrivateKeys(seed);
  }

  private <T> T pickFrom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static Roster getRoster(TestDevice device) {
    return device.read(Services::membership).getRoster();
  }
}
