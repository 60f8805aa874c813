package org.vikela.replay.handset;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Curves;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.GroupKey;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterLog;
import org.vikela.core.wire.ByteWriter;

/**
 * A programme whose keys all follow from a seed, so that every process of a run builds the same
 * one. Keys and signatures are derived on first use. Thread-safe.
 */
public final class SeededProgram {
  private static final int PROGRAM_INDEX = -1;
  private static final int CACHE_SLOT_COUNT = 1 << 14;

  private final Curves curves = new CachingCurves(CACHE_SLOT_COUNT);
  private final long seed;
  private final PrivateKeys programKeys;
  private final List<Member> members = new ArrayList<>();
  private final Map<Integer, PublicKeys> keysByVersion = new ConcurrentHashMap<>();
  private final Map<Integer, RosterEntry> entriesByVersion = new ConcurrentHashMap<>();
  private final Map<Integer, Roster> rostersByVersion = new ConcurrentHashMap<>();

  /** Enrols {@code enrolments} in order, with their list positions as indexes. */
  public SeededProgram(long seed, List<Enrolment> enrolments) {
    this.seed = seed;
    programKeys = deriveKeys(PROGRAM_INDEX);
    Map<String, Integer> villageIndexes = new HashMap<>();
    for (Enrolment enrolment : enrolments) {
      int village =
          villageIndexes.computeIfAbsent(enrolment.village(), name -> villageIndexes.size());
      members.add(new Member(members.size() + 1, members.size(), village, 0, false, enrolment));
    }
  }

  /** Returns the roster after the first {@code version} enrolments. */
  public Roster getRoster(int version) {
    return rostersByVersion.computeIfAbsent(version, key -> new Roster(new DerivedLog(key)));
  }

  /** Returns the identity of a device that has the first {@code rosterVersion} entries. */
  public Identity getIdentity(int index, int rosterVersion) {
    return new Identity(getRoster(rosterVersion), index, deriveKeys(index));
  }

  private PrivateKeys deriveKeys(int index) {
    return new PrivateKeys(
        Hashes.computeSha256(new ByteWriter().writeLong(seed).writeInt(index).toByteArray()),
        curves);
  }

  private final class DerivedLog implements RosterLog {
    private final int entryCount;

    DerivedLog(int entryCount) {
      this.entryCount = entryCount;
    }

    @Override
    public PublicKeys getProgramKeys() {
      return programKeys.getPublicKeys();
    }

    @Override
    public @Nullable GroupKey findGroupKey() {
      return null;
    }

    @Override
    public int getVersion() {
      return entryCount;
    }

    @Override
    public Member getMember(int version) {
      return members.get(version - 1);
    }

    @Override
    public PublicKeys getKeys(int version) {
      return keysByVersion.computeIfAbsent(version, key -> deriveKeys(key - 1).getPublicKeys());
    }

    @Override
    public RosterEntry getEntry(int version) {
      return entriesByVersion.computeIfAbsent(
          version, key -> RosterEntry.sign(getMember(key), getKeys(key), programKeys));
    }
  }
}
