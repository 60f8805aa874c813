package org.vikela.core.cache;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The open requests that a device has heard of, and how popular and recently used each title is.
 */
public final class DemandTable {
  private static final int LIFETIME_MINUTES = 40 * MinuteClock.HOUR;

  /** The limit on other devices' requests in one summary. */
  private static final int MAX_RELAYED_COUNT = 18;

  /** In the choice of what to relay, full urgency outweighs this much age. */
  private static final double HOURS_PER_URGENCY = 24;

  /** A title that every recent peer holds needs no relaying; this is its penalty in that choice. */
  private static final double HOURS_PER_HOLDER_SHARE = 1700;

  private static final int TAGS_FORGOTTEN_DAILY = 2;

  /** Values of {@link #sources} that are no roster index. */
  private static final int NO_SOURCE = -1;

  private static final int SEVERAL_SOURCES = -2;

  private final MinuteClock clock;
  private final ReplicaTable replicas;
  private @Nullable OpenDemand[] openDemands = new OpenDemand[0];

  /** For each open demand, the peer for which an uplink may carry the title. */
  private int[] sources = new int[0];

  /** The open demands that a requester of another village has stated here, over no uplink. */
  private final BitSet visitorSlots = new BitSet();

  private long[] requesterMasks = new long[0];
  private int[] referenceMinutes = new int[0];
  private int[] appUseMinutes = new int[0];

  DemandTable(MinuteClock clock, ReplicaTable replicas) {
    this.clock = clock;
    this.replicas = replicas;
  }

  /** Records {@code demand}, which a peer sent; {@code local} if the peer is of this village. */
  public void recordDemand(Demand demand, boolean local) {
    countRequester(demand);
    int minute = clock.toMinute(demand.ageHours());
    OpenDemand known = findOpenDemand(demand.slot());
    if (known == null) {
      sources[demand.slot()] = NO_SOURCE;
      visitorSlots.clear(demand.slot());
    }
    if (known == null || (known.local() == local ? known.minute() < minute : local)) {
      boolean firstHand =
          demand.ageHours() == 0
              || (known != null
                  && known.firstHand()
                  && known.requesterTag() == demand.requesterTag());
      openDemands[demand.slot()] =
          new OpenDemand(demand.requesterTag(), demand.deadlineDays(), minute, local, firstHand);
    }
  }

  /** Adds the requester of {@code demand} to its title's popularity. */
  public void countRequester(Demand demand) {
    int slot = demand.slot();
    requesterMasks[slot] |= 1L << demand.requesterTag();
    referenceMinutes[slot] = Math.max(referenceMinutes[slot], clock.toMinute(demand.ageHours()));
  }

  /** Forgets the requests of the peer for the titles in {@code heldSlots}, which it now has. */
  public void removeSatisfied(int peerIndex, BitSet heldSlots, IntToLongFunction keyBySlot) {
    for (int slot = heldSlots.nextSetBit(0); slot >= 0; slot = heldSlots.nextSetBit(slot + 1)) {
      OpenDemand open = openDemands[slot];
      if (open != null
          && open.requesterTag() == Demand.computeTag(keyBySlot.applyAsLong(slot), peerIndex)) {
        openDemands[slot] = null;
      }
    }
  }

  /** Forgets the demands that only the peer has stated, except those in {@code statedSlots}. */
  public void removeUnstated(int peerIndex, BitSet statedSlots) {
    for (int slot = 0; slot < openDemands.length; slot++) {
      if (sources[slot] == peerIndex && !statedSlots.get(slot)) {
        openDemands[slot] = null;
      }
    }
  }

  /**
   * Returns requests of other members of the village, for titles not in {@code excludedSlots}: the
   * freshest, most urgent and rarest.
   *
   * @param withVisitors whether the requests of {@link #recordVisitor visitors} compete too
   * @param wholeSlots this device's whole titles, which replace {@code excludedSlots} for visitors
   */
  public List<Demand> listRelayed(BitSet excludedSlots, boolean withVisitors, BitSet wholeSlots) {
    int nowMinute = clock.getMinute();
    List<Demand> demands = new ArrayList<>();
    double[] penalties = new double[openDemands.length];
    for (int slot = 0; slot < openDemands.length; slot++) {
      OpenDemand open = findOpenDemand(slot);
      if (open != null
          && ((open.local() && !excludedSlots.get(slot))
              || (withVisitors && visitorSlots.get(slot) && !wholeSlots.get(slot)))) {
        int ageHours = clock.toAgeHours(open.minute());
        demands.add(new Demand(slot, open.requesterTag(), open.deadlineDays(), ageHours));
        penalties[slot] =
            ageHours
                - HOURS_PER_URGENCY * open.computeUrgency(nowMinute)
                + HOURS_PER_HOLDER_SHARE * replicas.getHolderShare(slot);
      }
    }
    demands.removeIf(demand -> demand.ageHours() > Demand.MAX_AGE_HOURS);
    demands.sort(Comparator.comparingDouble(demand -> penalties[demand.slot()]));
    return demands.subList(0, Math.min(MAX_RELAYED_COUNT, demands.size()));
  }

  /** Records that the title was stored. */
  public void recordReference(int slot) {
    referenceMinutes[slot] = clock.getMinute();
  }

  /** Records that this device's app received or read the title. */
  public void recordAppUse(int slot) {
    recordReference(slot);
    appUseMinutes[slot] = clock.getMinute();
  }

  /** Forgets a 32nd of the requesters; a daily call makes popularity cover about a month. */
  public void decayPopularity() {
    int firstTag = clock.getMinute() / MinuteClock.DAY * TAGS_FORGOTTEN_DAILY;
    long keptTags = ~Long.rotateLeft((1L << TAGS_FORGOTTEN_DAILY) - 1, firstTag);
    for (int slot = 0; slot < requesterMasks.length; slot++) {
      requesterMasks[slot] &= keptTags;
    }
  }

  /** Returns how many distinct requesters of the title were heard of; saturates at 64. */
  public int getRequesterCount(int slot) {
    return Long.bitCount(requesterMasks[slot]);
  }

  /** Returns whether another device is believed to be waiting for the title. */
  public boolean hasOpenDemand(int slot) {
    return findOpenDemand(slot) != null;
  }

  /**
   * Records that an uplink may carry a title for the peer whose demand for it was just recorded.
   */
  public void recordSource(int slot, int peerIndex) {
    sources[slot] =
        sources[slot] == NO_SOURCE || sources[slot] == peerIndex ? peerIndex : SEVERAL_SOURCES;
  }

  /** Records that the demand that was just recorded is a visitor's own. */
  public void recordVisitor(int slot) {
    visitorSlots.set(slot);
  }

  /** Returns the titles whose open demand has a source. */
  public BitSet listAwaited() {
    return listAwaitedByOthers(NO_SOURCE);
  }

  /** Returns the titles whose open demand has a source other than {@code peerIndex}. */
  public BitSet listAwaitedByOthers(int peerIndex) {
    BitSet slots = new BitSet();
    for (int slot = 0; slot < openDemands.length; slot++) {
      slots.set(
          slot, hasOpenDemand(slot) && sources[slot] != NO_SOURCE && sources[slot] != peerIndex);
    }
    return slots;
  }

  @Nullable OpenDemand findOpenDemand(int slot) {
    OpenDemand demand = openDemands[slot];
    if (demand != null && isExpired(demand)) {
      openDemands[slot] = null;
    }
    return openDemands[slot];
  }

  public int getMinutesSinceReference(int slot) {
    return clock.getMinute() - referenceMinutes[slot];
  }

  int getMinutesSinceAppUse(int slot) {
    return clock.getMinute() - appUseMinutes[slot];
  }

  void clearOpenDemands() {
    Arrays.fill(openDemands, null);
  }

  void growTo(int capacity) {
    openDemands = Arrays.copyOf(openDemands, capacity);
    sources = Arrays.copyOf(sources, capacity);
    requesterMasks = Arrays.copyOf(requesterMasks, capacity);
    referenceMinutes = MinuteClock.growTimes(referenceMinutes, capacity);
    appUseMinutes = MinuteClock.growTimes(appUseMinutes, capacity);
  }

  void writeSlot(int slot, ByteWriter writer) {
    writer.writeLong(requesterMasks[slot]);
    writer.writeByte(clock.toAgeHours(referenceMinutes[slot]));
    writer.writeByte(clock.toAgeHours(appUseMinutes[slot]));
  }

  void readSlot(int slot, ByteReader reader) {
    requesterMasks[slot] = reader.readLong();
    referenceMinutes[slot] = clock.toMinute(reader.readByte());
    appUseMinutes[slot] = clock.toMinute(reader.readByte());
  }

  private boolean isExpired(OpenDemand demand) {
    int nowMinute = clock.getMinute();
    return nowMinute - demand.minute() > LIFETIME_MINUTES || demand.isPastDeadline(nowMinute);
  }
}
