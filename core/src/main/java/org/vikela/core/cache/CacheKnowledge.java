package org.vikela.core.cache;

import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The learned tables of one device. They are arrays by slot, 68 bytes a title in all. */
public final class CacheKnowledge {
  private static final int GROWTH_SLOTS = 64;

  private final MinuteClock clock;
  private final DemandTable demand;
  private final CustodyEvidence evidence;
  private final ReplicaTable replicas = new ReplicaTable();
  private final SessionHistory history;
  private final VillageCopies villageCopies;
  private final Membership membership;
  private final long cacheBytes;
  private int capacity;
  private long catalogBytes;

  public CacheKnowledge(DeviceClock deviceClock, Membership membership, long cacheBytes) {
    this.membership = membership;
    this.cacheBytes = cacheBytes;
    clock = new MinuteClock(deviceClock);
    demand = new DemandTable(clock, replicas);
    evidence = new CustodyEvidence(clock, this::isRevoked);
    history = new SessionHistory(clock::getMinute);
    villageCopies = new VillageCopies(clock);
    membership.addMoveListener(villageCopies::clearCopies);
    membership.addMoveListener(replicas::clearVillageMarks);
    membership.addMoveListener(demand::clearOpenDemands);
    membership.addListener(
        member -> {
          if (member.revoked() || member.generation() > 0) {
            evidence.removeCustodian(member.index());
          }
        });
  }

  public DemandTable getDemand() {
    return demand;
  }

  public CustodyEvidence getEvidence() {
    return evidence;
  }

  public ReplicaTable getReplicas() {
    return replicas;
  }

  public SessionHistory getHistory() {
    return history;
  }

  public VillageCopies getVillageCopies() {
    return villageCopies;
  }

  /** Makes room for a new title. It must precede any other use of {@code slot}. */
  public void addTitle(int slot, long sizeBytes) {
    catalogBytes += sizeBytes;
    if (slot >= capacity) {
      capacity = slot + GROWTH_SLOTS;
      demand.growTo(capacity);
      evidence.growTo(capacity);
      replicas.growTo(capacity);
      villageCopies.growTo(capacity);
    }
  }

  /** Deletes the news of a title's custodians and of its village copy. */
  public void clearHolders(int slot) {
    evidence.clearCustodians(slot);
    villageCopies.clearCopy(slot);
  }

  /** Writes what is worth keeping about one title across a restart. */
  public void writeSlot(int slot, ByteWriter writer) {
    demand.writeSlot(slot, writer);
    writer.writeByte(villageCopies.getAgeHours(slot)).writeBoolean(replicas.isConfined(slot));
  }

  public void readSlot(int slot, ByteReader reader) {
    demand.readSlot(slot, reader);
    // The device may have been off for any length of time, so this news is too old to relay.
    villageCopies.recordCopy(slot, Math.max(reader.readByte(), MinuteClock.FRESH_HOURS));
    replicas.setConfined(slot, reader.readBoolean());
  }

  /**
   * Returns whether this device has no village to supply, and can only be a relay between others.
   */
  public boolean isAloneInVillage() {
    return getVillageSize() == 1;
  }

  int getMinute() {
    return clock.getMinute();
  }

  /** Returns this device's position in the title's {@link Placement} order. */
  public double getOwnRank(long titleKey) {
    return Placement.getRank(titleKey, membership.getSelf().index());
  }

  int getVillageSize() {
    // The roster counts a move only once it has every earlier entry.
    return Math.max(1, membership.getRoster().getVillageSize(membership.getSelf().villageIndex()));
  }

  boolean canCacheWholeCatalog() {
    return catalogBytes <= cacheBytes;
  }

  private boolean isRevoked(int memberIndex) {
    Member member = membership.findMember(memberIndex);
    return member != null && member.revoked();
  }
}
