package org.vikela.replay.handset;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Curves;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Facility;
import org.vikela.core.identity.GroupKey;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterLog;
import org.vikela.core.wire.ByteWriter;
import org.vikela.scenario.Destinations;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Lifecycle;

/**
 * A programme whose keys all follow from a seed, so that every process of a run builds the same
 * one. Keys and signatures are derived on first use. Thread-safe.
 */
public final class SeededProgram {
  /** The incarnation with which the handset of {@link Lifecycle#replacedMicros} starts. */
  public static final long REPLACEMENT_INCARNATION = Member.getFirstIncarnationOf(1);

  private static final int PROGRAM_INDEX = -1;
  private static final int CACHE_SLOT_COUNT = 1 << 14;

  private final Curves curves = new CachingCurves(CACHE_SLOT_COUNT);
  private final long seed;
  private final PrivateKeys programKeys;
  private final List<DeviceSpec> devices;
  private final NavigableMap<Long, Integer> versionsByTime = new TreeMap<>();
  private final NavigableSet<Integer> withdrawalVersions = new TreeSet<>();
  private final Map<String, Integer> villageIndexes = new HashMap<>();
  private final List<Member> members = new ArrayList<>();
  private final Map<Integer, PublicKeys> keysByVersion = new ConcurrentHashMap<>();
  private final Map<Integer, RosterEntry> entriesByVersion = new ConcurrentHashMap<>();
  private final Map<Integer, Roster> rostersByVersion = new ConcurrentHashMap<>();

  /**
   * Enrols, replaces and revokes {@code devices} in order of time, with the indexes of {@link
   * Destinations} and the right to publish. A facility gets an entry after each enrolment time at
   * which it gained a member.
   */
  public SeededProgram(long seed, List<DeviceSpec> devices, ProgramSettings settings) {
    this.seed = seed;
    this.devices = devices;
    programKeys = deriveKeys(PROGRAM_INDEX, 0);
    List<Destinations.Facility> facilities = new Destinations(devices).getFacilities();
    List<Member> latestEntries = new ArrayList<>();
    groupChangesByTime(devices)
        .forEach(
            (timeMicros, indexes) -> {
              int firstIndex = latestEntries.size();
              indexes.forEach(index -> appendDevice(index, timeMicros, latestEntries));
              for (Destinations.Facility facility : facilities) {
                appendFacility(
                    facility,
                    devices.get(facility.members().get(0)),
                    firstIndex,
                    latestEntries.size());
              }
              if (firstIndex == 0 && !settings.equals(ProgramSettings.DEFAULT)) {
                RosterEntry entry =
                    RosterEntry.signSettings(members.size() + 1, settings, programKeys);
                members.add(entry.getMember());
                entriesByVersion.put(members.size(), entry);
              }
              versionsByTime.put(timeMicros, members.size());
            });
  }

  public PublicKeys getProgramKeys() {
    return programKeys.getPublicKeys();
  }

  /**
   * Returns the identity of a device's handset at {@code timeMicros}, with the roster that it was
   * enrolled with.
   */
  public Identity getIdentity(int index, long timeMicros) {
    Lifecycle lifecycle = devices.get(index).lifecycle();
    return timeMicros < lifecycle.replacedMicros()
        ? new Identity(getRoster(lifecycle.enrolledMicros()), index, deriveKeys(index, 0))
        : new Identity(getRoster(lifecycle.replacedMicros()), index, deriveKeys(index, 1));
  }

  /** Returns the roster at {@code timeMicros}, which is not before the first enrolment. */
  Roster getRoster(long timeMicros) {
    int version = Objects.requireNonNull(versionsByTime.floorEntry(timeMicros)).getValue();
    return rostersByVersion.computeIfAbsent(version, key -> new Roster(new DerivedLog(key)));
  }

  /** Returns the indexes of the devices that get an entry at each time. */
  private static Map<Long, List<Integer>> groupChangesByTime(List<DeviceSpec> devices) {
    Map<Long, List<Integer>> changes = new TreeMap<>();
    for (int index = 0; index < devices.size(); index++) {
      Lifecycle times = devices.get(index).lifecycle();
      for (long timeMicros :
          List.of(times.enrolledMicros(), times.replacedMicros(), times.revokedMicros())) {
        if (timeMicros != Lifecycle.NEVER) {
          changes.computeIfAbsent(timeMicros, key -> new ArrayList<>()).add(index);
        }
      }
    }
    return changes;
  }

  private void appendDevice(int index, long timeMicros, List<Member> latestEntries) {
    DeviceSpec device = devices.get(index);
    if (timeMicros == device.enrolledMicros()) {
      appendEntry(index, device.id(), device, null);
      latestEntries.add(members.get(members.size() - 1));
      return;
    }
    Member previous = latestEntries.get(index);
    boolean revoked = timeMicros == device.lifecycle().revokedMicros();
    Member withdrawal =
        new Member(
            members.size() + 1,
            index,
            previous.villageIndex(),
            previous.generation() + (revoked ? 0 : 1),
            revoked,
            previous.enrolment());
    members.add(withdrawal);
    latestEntries.set(index, withdrawal);
    withdrawalVersions.add(withdrawal.version());
  }

  private void appendFacility(
      Destinations.Facility facility, DeviceSpec firstMember, int firstIndex, int endIndex) {
    List<Integer> enrolled = facility.members().stream().filter(index -> index < endIndex).toList();
    if (enrolled.stream().anyMatch(index -> index >= firstIndex)) {
      appendEntry(facility.index(), facility.id(), firstMember, new Facility(enrolled));
    }
  }

  private void appendEntry(int index, String id, DeviceSpec site, @Nullable Facility facility) {
    int villageIndex =
        villageIndexes.computeIfAbsent(site.village(), name -> villageIndexes.size());
    Enrolment enrolment = new Enrolment(id, id, site.village(), facility == null, site.district());
    members.add(new Member(members.size() + 1, index, villageIndex, 0, false, enrolment, facility));
  }

  private PrivateKeys deriveKeys(int index, int generation) {
    ByteWriter input = new ByteWriter().writeLong(seed).writeInt(index);
    if (generation > 0) {
      input.writeInt(generation);
    }
    return new PrivateKeys(Hashes.computeSha256(input.toByteArray()), curves);
  }

  private final class DerivedLog implements RosterLog {
    private final int entryCount;
    private final @Nullable GroupKey groupKey;

    DerivedLog(int entryCount) {
      this.entryCount = entryCount;
      NavigableSet<Integer> withdrawals = withdrawalVersions.headSet(entryCount, true);
      groupKey =
          withdrawals.isEmpty()
              ? null
              : GroupKey.sign(
                  Math.min(withdrawals.size(), GroupKey.MAX_GENERATION),
                  withdrawals.last(),
                  programKeys);
    }

    @Override
    public PublicKeys getProgramKeys() {
      return programKeys.getPublicKeys();
    }

    @Override
    public @Nullable GroupKey findGroupKey() {
      return groupKey;
    }

    @Override
    public int getEntryCount() {
      return entryCount;
    }

    @Override
    public Member readMember(int position) {
      return members.get(position);
    }

    @Override
    public PublicKeys readKeys(int position) {
      Member member = readMember(position);
      return keysByVersion.computeIfAbsent(
          member.version(),
          key ->
              member.isFacility()
                  ? RosterLog.super.readKeys(position)
                  : deriveKeys(member.index(), member.generation()).getPublicKeys());
    }

    @Override
    public RosterEntry readEntry(int position) {
      return entriesByVersion.computeIfAbsent(position + 1, key -> signEntry(readMember(position)));
    }

    /**
     * Every device starts with the first roster, so those entries need no hash, nor a signature.
     */
    @Override
    public void visitEntry(int position, ObjLongConsumer<Member> visitor) {
      boolean isInitial = position < versionsByTime.firstEntry().getValue();
      visitor.accept(
          readMember(position),
          isInitial ? new SplittableRandom(position).nextLong() : readEntry(position).getId());
    }

    private RosterEntry signEntry(Member member) {
      if (member.facility() == null) {
        return RosterEntry.sign(member, readKeys(member.version() - 1), programKeys);
      }
      List<PublicKeys> memberKeys =
          member.facility().memberIndexes().stream()
              .map(index -> deriveKeys(index, 0).getPublicKeys())
              .toList();
      return RosterEntry.signFacility(member, memberKeys, programKeys);
    }
  }
}
