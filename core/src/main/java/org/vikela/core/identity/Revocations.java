package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;

/**
 * The revoked and replaced handsets of every branch of the roster. Two copies of a programme
 * directory can sign different entries under one version, and give one index to two devices, so
 * only its key identifies a handset across branches. A replacement lacks the previous key, so it
 * applies by device id.
 */
final class Revocations {
  /** {@code forkedEntry} is null if the log has the revocation at {@code version}. */
  private record Revocation(
      boolean replacement,
      int generation,
      long id,
      int version,
      @Nullable RosterEntry forkedEntry) {}

  private final RosterLog log;
  private final @Nullable Revocations base;
  private final Map<Integer, List<Revocation>> revocationsByIndex = new HashMap<>();
  private long digest;

  /** Extends {@code base} without copying it. */
  Revocations(RosterLog log, @Nullable Revocations base) {
    this.log = log;
    this.base = base;
    digest = base == null ? 0 : base.digest;
  }

  /** Identifies a withdrawal. A handset's enrolment as a replacement and its revocation differ. */
  static long getId(Member withdrawal, PublicKeys keys) {
    return withdrawal.isReplacement() ? Long.reverse(getKeyId(keys)) : getKeyId(keys);
  }

  private static long getKeyId(PublicKeys keys) {
    return new ByteReader(keys.signingKey()).readLong();
  }

  /** Returns a value that is equal on two devices if they know of the same revoked handsets. */
  long getDigest() {
    return digest;
  }

  void addLogEntry(Member revocation) {
    addRevocation(revocation, log.getKeys(revocation.version()), null);
  }

  /** Adds a revocation whose version has another entry in the log. */
  void addForkedEntry(RosterEntry entry) {
    addRevocation(entry.getMember(), entry.getKeys(), entry);
  }

  boolean containsHandset(Member handset, PublicKeys keys) {
    return listRevocations(handset.index()).stream()
        .anyMatch(
            known ->
                known.generation() == handset.generation() && known.id() == getId(handset, keys));
  }

  /** Returns the revocation of {@code handset}, which must be an entry of the log. */
  @Nullable RosterEntry findEntry(Member handset) {
    for (Revocation revocation : listRevocations(handset.index())) {
      if (!revocation.replacement()
          && revocation.generation() == handset.generation()
          && revocation.id() == getKeyId(log.getKeys(handset.version()))) {
        return getEntry(revocation);
      }
    }
    return null;
  }

  /** Returns the first entry of another branch that replaces {@code handset}. */
  @Nullable RosterEntry findForkedReplacement(Member handset) {
    RosterEntry first = null;
    for (Revocation revocation : listRevocations(handset.index())) {
      RosterEntry entry = revocation.forkedEntry();
      if (entry != null
          && revocation.replacement()
          && revocation.generation() > handset.generation()
          && (first == null || revocation.generation() < first.getMember().generation())
          && entry.getMember().enrolment().deviceId().equals(handset.enrolment().deviceId())
          && !isEnrolledAfter(handset, entry)) {
        first = entry;
      }
    }
    return first;
  }

  /**
   * Returns whether the branch of {@code forkedEntry} cannot have had the replacement {@code
   * handset}.
   */
  private boolean isEnrolledAfter(Member handset, RosterEntry forkedEntry) {
    return listRevocations(handset.index()).stream()
        .anyMatch(
            enrolment ->
                enrolment.replacement()
                    && enrolment.forkedEntry() == null
                    && enrolment.generation() == handset.generation()
                    && enrolment.version() >= forkedEntry.getMember().version());
  }

  /** Returns the present revocations, the highest version first, and reads each on demand. */
  Iterator<RosterEntry> iterateEntries() {
    List<Revocation> all = new ArrayList<>();
    for (Revocations layer = this; layer != null; layer = layer.base) {
      layer.revocationsByIndex.values().forEach(all::addAll);
    }
    all.sort(
        Comparator.comparingInt(Revocation::version).thenComparingLong(Revocation::id).reversed());
    return all.stream().distinct().map(this::getEntry).iterator();
  }

  private void addRevocation(Member member, PublicKeys keys, @Nullable RosterEntry forkedEntry) {
    if (!containsHandset(member, keys)) {
      List<Revocation> revocations = new ArrayList<>(listRevocations(member.index()));
      revocations.add(
          new Revocation(
              member.isReplacement(),
              member.generation(),
              getId(member, keys),
              member.version(),
              forkedEntry));
      revocationsByIndex.put(member.index(), revocations);
      digest += getId(member, keys);
    }
  }

  private List<Revocation> listRevocations(int index) {
    List<Revocation> revocations =
        revocationsByIndex.isEmpty() ? null : revocationsByIndex.get(index);
    if (revocations != null) {
      return revocations;
    }
    return base == null ? List.of() : base.listRevocations(index);
  }

  private RosterEntry getEntry(Revocation revocation) {
    RosterEntry forkedEntry = revocation.forkedEntry();
    return forkedEntry != null ? forkedEntry : log.getEntry(revocation.version());
  }
}
