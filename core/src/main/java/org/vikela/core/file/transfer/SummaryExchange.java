package org.vikela.core.file.transfer;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.CacheKnowledge;
import org.vikela.core.cache.CustodyEvidence.Custodian;
import org.vikela.core.cache.Demand;
import org.vikela.core.cache.DemandTable;
import org.vikela.core.cache.ReplicaTable;
import org.vikela.core.cache.VillageCopies;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.catalog.TitleIndex;
import org.vikela.core.file.local.Custody;
import org.vikela.core.file.local.Download;
import org.vikela.core.file.local.DownloadPlanner;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.local.Removals;
import org.vikela.core.file.local.VillageCache;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** Exchanges holdings, demand, and evidence of other copies with one peer. */
final class SummaryExchange {
  /** Ages of village copies are rounded up to this, so that many titles share one. */
  private static final int VILLAGE_STEP_HOURS = 8;

  private static final int CUSTODIANS_TAG = 1;
  private static final int VILLAGE_AGE_TAG = 2;
  private static final int TAKEN_TAG = 3;

  private final FileChannel channel;
  private final Catalog catalog;
  private final Copies copies;
  private final Supplier<List<Demand>> ownDemands;
  private final Custody custody;
  private final VillageCache villageCache;
  private final Removals removals;
  private final CacheKnowledge knowledge;
  private final DownloadPlanner planner;
  private final int peerIndex;
  private final boolean sameVillage;
  private final boolean crowded;
  private final int attendeeCount;
  private TitleIndex index = TitleIndex.EMPTY;
  private @Nullable BitSet openingInVillage;
  private @Nullable FileSummary peerSummary;
  private BitSet statedHoldings = new BitSet();
  private boolean peerCounted;

  SummaryExchange(FileChannel channel, LocalFiles files, boolean sameVillage, int attendeeCount) {
    this.attendeeCount = attendeeCount;
    this.channel = channel;
    this.sameVillage = sameVillage;
    catalog = files.getCatalog();
    copies = files.getCopies();
    ownDemands = () -> files.listDemands(channel.getSession().getPlan().betweenSites());
    custody = files.getCustody();
    villageCache = files.getVillageCache();
    removals = files.getRemovals();
    knowledge = files.getKnowledge();
    planner = files.getPlanner();
    peerIndex = channel.getSession().getPeer().index();
    crowded = channel.getSession().getPlan().crowded();
  }

  /** Sends the first summary of a round. The other end answers with its own. */
  void sendOpening(TitleIndex agreedIndex) {
    index = agreedIndex;
    FileSummary summary = createSummary();
    openingInVillage = summary.inVillage();
    sendSummary(summary);
  }

  /** Learns from the peer's summary, answers it, and returns what to download from the peer. */
  List<Download> onSummary(ByteReader record, TitleIndex agreedIndex) {
    index = agreedIndex;
    FileSummary summary = FileSummary.read(record, index);
    peerSummary = summary;
    if (openingInVillage == null) {
      sendSummary(sameVillage ? createSummary().subtractOpening(summary) : createSummary());
    } else if (sameVillage) {
      summary.inVillage().xor(openingInVillage);
    }
    openingInVillage = null;
    knowledge
        .getEvidence()
        .removeAbsentCopies(
            peerIndex, slot -> index.containsSlot(slot) && !summary.held().get(slot));
    recordDemands(summary);
    FieldWriter evidence = new FieldWriter();
    if (sameVillage) {
      exchangeVillageCopies(summary, evidence);
    }
    exchangeCustodians(summary, evidence);
    if (evidence.size() > 0) {
      channel.sendControl(RecordType.EVIDENCE.createRecord().writeRaw(evidence.toByteArray()));
    }
    removals.deleteReleasedCopies(peerIndex, summary.custody());
    return planner.planDownloads(summary.held(), recordReplicas(summary), attendeeCount);
  }

  void onEvidence(ByteReader record) {
    FieldReader fields = new FieldReader(record);
    if (fields.hasField(CUSTODIANS_TAG)) {
      ByteReader custodians = fields.getSection(CUSTODIANS_TAG);
      for (int slot : index.readOrderedSlots(custodians)) {
        CustodianCodec.readCustodians(custodians, slot, custody);
      }
    }
    if (!sameVillage) {
      return;
    }
    for (byte[] bytes : fields.listBytes(VILLAGE_AGE_TAG)) {
      ByteReader group = new ByteReader(bytes);
      int ageHours = group.readByte();
      index.readSlots(group).stream()
          .forEach(slot -> knowledge.getVillageCopies().recordCopy(slot, ageHours));
    }
    if (fields.hasField(TAKEN_TAG)) {
      villageCache.releaseToPeer(peerIndex, index.readSlots(fields.getSection(TAKEN_TAG)));
    }
  }

  /** Records that the peer has taken custody of a title that it has just received. */
  void onCustody(long titleKey) {
    Title title = catalog.findTitle(titleKey);
    if (title != null) {
      custody.recordCustodian(title.getSlot(), new Custodian(peerIndex, 0));
    }
  }

  private void sendSummary(FileSummary summary) {
    statedHoldings = summary.held();
    ByteWriter record =
        RecordType.SUMMARY.createRecord().writeBoolean(catalog.getConfirmation().isConfirmed());
    channel.sendControl(summary.write(record, index));
  }

  private FileSummary createSummary() {
    BitSet ownVillageCopies = villageCache.reviewCopies();
    VillageCopies villageCopies = knowledge.getVillageCopies();
    BitSet inVillage = sameVillage ? villageCopies.listFresh() : villageCopies.listKnown();
    return new FileSummary(
        // Two damaged copies can repair each other.
        copies.listSlots(copy -> copy.isWhole() || (copy.isPinned() && copy.hasManifest())),
        copies.listSlots(Copy::isInCustody),
        custody.listLackingEvidence(),
        inVillage,
        sameVillage ? ownVillageCopies : new BitSet(),
        knowledge.getReplicas().listConfined(),
        listDemands());
  }

  /** Returns the titles that a metered session should try to fetch, for this device or another. */
  BitSet listWantedSlots() {
    BitSet slots = knowledge.getDemand().listAwaitedByOthers(peerIndex);
    slots.andNot(copies.listSlots(Copy::isWhole));
    listDemands().forEach(demand -> slots.set(demand.slot()));
    slots.stream()
        .filter(slot -> !fitsByteBudget(slot))
        .boxed()
        .collect(Collectors.toList())
        .forEach(slots::clear);
    return slots;
  }

  /** Returns the titles that this end last offered. */
  BitSet getStatedHoldings() {
    return statedHoldings;
  }

  /** Returns the summary that the peer last sent. */
  @Nullable FileSummary findPeerSummary() {
    return peerSummary;
  }

  private boolean fitsByteBudget(int slot) {
    return channel
        .getSession()
        .getPlan()
        .byteBudget()
        .allowsTitle(copies.getMissingBytes(catalog.getTitle(slot)));
  }

  private List<Demand> listDemands() {
    List<Demand> demands = ownDemands.get();
    // Another village can help only with the titles that this one lacks.
    BitSet excludedSlots = sameVillage ? new BitSet() : knowledge.getVillageCopies().listKnown();
    boolean uplink = channel.getSession().getPlan().betweenSites();
    BitSet wholeSlots = uplink ? copies.listSlots(Copy::isWhole) : new BitSet();
    excludedSlots.or(wholeSlots);
    demands.addAll(knowledge.getDemand().listRelayed(excludedSlots, uplink, wholeSlots));
    if (channel.getSession().getPlan().isMetered()) {
      demands.removeIf(demand -> !fitsByteBudget(demand.slot()));
    }
    return demands;
  }

  private void recordDemands(FileSummary summary) {
    DemandTable demand = knowledge.getDemand();
    boolean uplink = channel.getSession().getPlan().betweenSites();
    if (crowded && !sameVillage && !uplink) {
      // This device is unlikely to meet the peer's village again in time to help.
      summary.demands().forEach(demand::countRequester);
    } else {
      for (Demand news : summary.demands()) {
        demand.recordDemand(news, sameVillage);
        if (uplink || sameVillage || news.ageHours() == 0) {
          demand.recordSource(news.slot(), peerIndex);
          if (!uplink && !sameVillage) {
            demand.recordVisitor(news.slot());
          }
        }
      }
    }
    if (channel.getSession().getPlan().isMetered()) {
      // Otherwise a hub would fetch a title again for a request that has ended.
      BitSet statedSlots = new BitSet();
      summary.demands().forEach(news -> statedSlots.set(news.slot()));
      demand.removeUnstated(peerIndex, statedSlots);
    }
    BitSet satisfiedSlots = (BitSet) summary.held().clone();
    // A peer also serves the partial copies that it still requests.
    summary.demands().stream()
        .filter(news -> news.ageHours() == 0)
        .forEach(news -> satisfiedSlots.clear(news.slot()));
    if (uplink) {
      // Requesters' tags collide, and this peer may be a site's only supplier.
      satisfiedSlots.andNot(demand.listAwaitedByOthers(peerIndex));
    }
    demand.removeSatisfied(peerIndex, satisfiedSlots, slot -> catalog.getTitle(slot).getKey());
  }

  /** Returns the titles that only the peer's village is known to have. */
  private BitSet recordReplicas(FileSummary summary) {
    ReplicaTable replicas = knowledge.getReplicas();
    boolean habitual = !crowded && !peerCounted;
    peerCounted = true;
    if (habitual) {
      knowledge.getHistory().recordSession(peerIndex);
    }
    if (sameVillage) {
      // The peer's silence about a title that it cannot name says nothing.
      replicas.listConfined().stream()
          .filter(slot -> !index.containsSlot(slot))
          .forEach(summary.confined()::set);
      replicas.recordLocalPeer(summary.held(), summary.confined(), habitual);
      return new BitSet();
    }
    replicas.recordForeignPeer(summary.held(), summary.inVillage(), habitual);
    summary.confined().andNot(knowledge.getVillageCopies().listKnown());
    return summary.confined();
  }

  private void exchangeVillageCopies(FileSummary summary, FieldWriter evidence) {
    VillageCopies villageCopies = knowledge.getVillageCopies();
    BitSet staleAtPeer = villageCopies.listRelayed();
    staleAtPeer.andNot(summary.inVillage());
    Map<Integer, BitSet> slotsByAge = new TreeMap<>();
    for (int slot : staleAtPeer.stream().toArray()) {
      int ageHours = villageCopies.getAgeHours(slot);
      slotsByAge
          .computeIfAbsent(
              ageHours + Math.floorMod(-ageHours, VILLAGE_STEP_HOURS), key -> new BitSet())
          .set(slot);
    }
    slotsByAge.forEach(
        (ageHours, slots) ->
            evidence.writeBytes(
                VILLAGE_AGE_TAG,
                index.writeSlots(new ByteWriter().writeByte(ageHours), slots).toByteArray()));
    villageCopies.recordFresh(summary.inVillage());
    villageCache.releaseToPeer(peerIndex, summary.villageCopies());
    BitSet takenSlots = villageCache.takeFromPeer(peerIndex, summary.villageCopies());
    if (!takenSlots.isEmpty()) {
      evidence.writeBytes(TAKEN_TAG, index.writeSlots(new ByteWriter(), takenSlots).toByteArray());
    }
    // The peer may release its duplicates, which it can do only with evidence.
    BitSet duplicateSlots = villageCache.listCopies();
    duplicateSlots.and(summary.villageCopies());
    summary.lackingEvidence().or(duplicateSlots);
  }

  private void exchangeCustodians(FileSummary summary, FieldWriter evidence) {
    BitSet answeredSlots = new BitSet();
    Map<Integer, List<Custodian>> custodiansBySlot = new HashMap<>();
    for (int slot : summary.lackingEvidence().stream().toArray()) {
      Title title = catalog.getTitle(slot);
      List<Custodian> custodians =
          summary.custody().get(slot)
              ? custody.takeOverCustody(title, peerIndex)
              : custody.listCustodians(title);
      if (!custodians.isEmpty()) {
        answeredSlots.set(slot);
        custodiansBySlot.put(slot, custodians);
      }
    }
    if (!answeredSlots.isEmpty()) {
      ByteWriter field = new ByteWriter();
      for (int slot : index.writeOrderedSlots(field, answeredSlots)) {
        CustodianCodec.writeCustodians(field, Objects.requireNonNull(custodiansBySlot.get(slot)));
      }
      evidence.writeBytes(CUSTODIANS_TAG, field.toByteArray());
    }
    Custodian peer = new Custodian(peerIndex, 0);
    summary.custody().stream().forEach(slot -> custody.recordCustodian(slot, peer));
  }
}
