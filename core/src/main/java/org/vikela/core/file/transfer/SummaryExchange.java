package org.vikela.core.file.transfer;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.CustodyEvidence;
import org.vikela.core.cache.Demand;
import org.vikela.core.cache.DemandTable;
import org.vikela.core.cache.ReplicaTable;
import org.vikela.core.file.catalog.TitleIndex;
import org.vikela.core.file.local.Download;
import org.vikela.core.file.local.FileStore;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Exchanges holdings, demand, evidence of custodians and custody itself with one peer. */
final class SummaryExchange {
  private static final int VILLAGE_STEP_HOURS = 8;
  private static final int ANYWHERE_STEP_HOURS = 24;

  private final LocalFiles files;
  private final FileStore store;
  private final CustodyEvidence evidence;
  private final FileChannel channel;
  private final TitleIndex index;
  private final int peerIndex;
  private final boolean sameVillage;
  private final boolean inCrowd;
  private @Nullable BitSet openingInVillage;

  SummaryExchange(TransferContext context, FileChannel channel, TitleIndex index) {
    files = context.getFiles();
    inCrowd = context.isInCrowd();
    this.channel = channel;
    this.index = index;
    store = files.getStore();
    evidence = store.knowledge().getEvidence();
    Member peer = channel.getSession().getPeer();
    peerIndex = peer.index();
    sameVillage = peer.villageIndex() == store.membership().getSelf().villageIndex();
  }

  /** Opens the exchange. The other end answers when it gets this summary. */
  void sendOpening() {
    FileSummary summary = createSummary();
    openingInVillage = summary.inVillage();
    sendSummary(summary);
  }

  private void sendSummary(FileSummary summary) {
    channel.sendControl(summary.write(MessageType.SUMMARY.createMessage(), index));
  }

  private FileSummary createSummary() {
    files.getCustody().reviewCopies();
    List<Demand> demands = files.getRequests().listDemands();
    BitSet inVillage = sameVillage ? evidence.listFreshInVillage() : evidence.listKnownInVillage();
    // Another village can help only with the titles that this one lacks.
    demands.addAll(
        store.knowledge().getDemand().listRelayed(sameVillage ? new BitSet() : inVillage));
    return new FileSummary(
        // Two damaged copies can repair each other.
        store.copies().listSlots(copy -> copy.isWhole() || (copy.isPinned() && copy.hasManifest())),
        inVillage,
        sameVillage ? files.getCustody().listTransferable() : new BitSet(),
        store.knowledge().getReplicas().listConfined(),
        store.knowledge().getRegion().getNews(),
        demands);
  }

  /** Learns from the peer's summary, answers it, and returns what to download from the peer. */
  List<Download> onSummary(ByteReader message) {
    FileSummary summary = FileSummary.read(message, index);
    if (openingInVillage == null) {
      sendSummary(sameVillage ? createSummary().subtractOpening(summary) : createSummary());
    } else if (sameVillage) {
      summary.inVillage().xor(openingInVillage);
    }
    if (!inCrowd) {
      store.knowledge().getHistory().recordSession(peerIndex);
    }
    DemandTable demand = store.knowledge().getDemand();
    if (inCrowd && !sameVillage) {
      // This device is unlikely to meet the peer's village again in time to help.
      summary.demands().forEach(demand::countRequester);
    } else {
      summary.demands().forEach(news -> demand.recordDemand(news, sameVillage));
    }
    demand.removeSatisfied(
        peerIndex, summary.held(), slot -> store.catalog().getTitle(slot).getKey());
    return sameVillage ? onLocalSummary(summary) : onForeignSummary(summary);
  }

  void onEvidence(ByteReader message) {
    boolean inVillage = message.readBoolean() && sameVillage;
    while (message.hasRemaining()) {
      int code = message.readBounded(CustodyEvidence.MAX_CODE);
      for (int slot : index.readSlots(message).stream().toArray()) {
        if (inVillage) {
          evidence.recordInVillage(slot, code);
        } else {
          evidence.recordAnywhere(slot, code);
        }
      }
    }
  }

  void onCustody(ByteReader message) {
    if (sameVillage) {
      files.getCustody().releaseToPeer(peerIndex, index.readSlots(message));
    }
  }

  private List<Download> onLocalSummary(FileSummary summary) {
    BitSet staleAtPeer = evidence.listRelayedInVillage();
    staleAtPeer.andNot(summary.inVillage());
    sendEvidence(staleAtPeer, true);
    BitSet unprotectedAtPeer = listUnprotectedAtPeer(summary);
    unprotectedAtPeer.andNot(evidence.listKnownInVillage());
    sendEvidence(unprotectedAtPeer, false);
    store.knowledge().getRegion().recordNews(summary.region());
    evidence.recordFreshInVillage(summary.inVillage());
    files.getCustody().releaseToPeer(peerIndex, summary.custody());
    BitSet takenSlots = files.getCustody().takeFromPeer(peerIndex, summary.custody());
    if (!takenSlots.isEmpty()) {
      channel.sendControl(index.writeSlots(MessageType.CUSTODY.createMessage(), takenSlots));
    }
    ReplicaTable replicas = store.knowledge().getReplicas();
    // The peer's silence about a title that it cannot name says nothing.
    replicas.listConfined().stream()
        .filter(slot -> !index.containsSlot(slot))
        .forEach(summary.confined()::set);
    replicas.recordLocalPeer(summary.held(), summary.confined(), inCrowd);
    return files.getPlanner().planDownloads(summary.held(), new BitSet());
  }

  private List<Download> onForeignSummary(FileSummary summary) {
    sendEvidence(listUnprotectedAtPeer(summary), false);
    store
        .knowledge()
        .getReplicas()
        .recordForeignPeer(summary.held(), summary.inVillage(), summary.confined(), inCrowd);
    summary.confined().andNot(evidence.listKnownInVillage());
    return files.getPlanner().planDownloads(summary.held(), summary.confined());
  }

  /** Returns the peer's copies that it could evict only with this device's evidence. */
  private BitSet listUnprotectedAtPeer(FileSummary summary) {
    BitSet slots = evidence.listKnownAnywhere();
    slots.and(summary.held());
    slots.andNot(summary.inVillage());
    return slots;
  }

  /** Sends the titles grouped by the age of their evidence, rounded up. */
  private void sendEvidence(BitSet slots, boolean inVillage) {
    Map<Integer, BitSet> slotsByAge = new TreeMap<>();
    for (int slot : slots.stream().toArray()) {
      int code =
          inVillage
              ? evidence.getVillageAgeHours(slot, VILLAGE_STEP_HOURS)
              : evidence.encodeAnywhere(slot, ANYWHERE_STEP_HOURS);
      slotsByAge.computeIfAbsent(code, key -> new BitSet()).set(slot);
    }
    if (!slotsByAge.isEmpty()) {
      ByteWriter message = MessageType.EVIDENCE.createMessage().writeBoolean(inVillage);
      slotsByAge.forEach((code, group) -> index.writeSlots(message.writeVarint(code), group));
      channel.sendControl(message);
    }
  }
}
