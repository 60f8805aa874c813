package org.vikela.core.cache;

import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The learned tables of one device. They are arrays by slot, 40 bytes a title in all. */
public final class CacheKnowledge {
  private static final int GROWTH_SLOTS = 64;

  /** Older evidence of a title's only custodian does not permit an eviction by itself. */
  private static final int PUBLISHER_TRUST_HOURS = 18;

  /** The share of recent peers that must then have held the title: about three sessions. */
  private static final double MIN_HOLDER_SHARE = 0.1;

  private final MinuteClock clock;
  private final DemandTable demand;
  private final CustodyEvidence evidence;
  private final ReplicaTable replicas = new ReplicaTable();
  private final SessionHistory history;
  private final HomeRegion region;
  private final int memberIndex;
  private final int villageSize;
  private final long cacheBytes;
  private int capacity;
  private long catalogBytes;

  public CacheKnowledge(Kernel kernel, Membership membership) {
    clock = new MinuteClock(kernel.getClock());
    demand = new DemandTable(clock, kernel.getPolicies(), replicas);
    evidence = new CustodyEvidence(clock);
    history = new SessionHistory(clock::getMinute);
    region = new HomeRegion(clock);
    Member self = membership.getSelf();
    memberIndex = self.index();
    villageSize = membership.getBaseRoster().getVillageSize(self.villageIndex());
    cacheBytes = kernel.getSettings().cacheBytes();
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

  public HomeRegion getRegion() {
    return region;
  }

  /** Makes room for a new title. It must precede any other use of {@code slot}. */
  public void addTitle(int slot, long sizeBytes) {
    catalogBytes += sizeBytes;
    if (slot >= capacity) {
      capacity = slot + GROWTH_SLOTS;
      demand.growTo(capacity);
      evidence.growTo(capacity);
      replicas.growTo(capacity);
    }
  }

  /** Writes what is worth keeping about one title across a restart. */
  public void writeSlot(int slot, ByteWriter writer) {
    demand.writeSlot(slot, writer);
    writer.writeByte(evidence.getVillageAgeHours(slot, 1)).writeBoolean(replicas.isConfined(slot));
  }

  public void readSlot(int slot, ByteReader reader) {
    demand.readSlot(slot, reader);
    evidence.restoreInVillage(slot, reader.readByte());
    replicas.setConfined(slot, reader.readBoolean());
  }

  /**
   * Returns whether this device has no village to supply, and can only be a relay between others.
   */
  public boolean isAloneInVillage() {
    return villageSize == 1;
  }

  /** Returns whether a whole copy that is not in this device's custody may be evicted. */
  public boolean permitsEviction(int slot) {
    return !evidence.isAtRisk(slot)
        || evidence.getPublisherAgeHours(slot) <= PUBLISHER_TRUST_HOURS
        || (evidence.isKnownAtPublisher(slot) && replicas.getHolderShare(slot) >= MIN_HOLDER_SHARE);
  }

  int getMinute() {
    return clock.getMinute();
  }

  double getOwnRank(long titleKey) {
    return Placement.getRank(titleKey, memberIndex);
  }

  public int getVillageSize() {
    return villageSize;
  }

  boolean canCacheWholeCatalog() {
    return catalogBytes <= cacheBytes;
  }
}
