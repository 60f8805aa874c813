package org.vikela.core.message.relay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.attachment.ReceivedAttachments;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.cursor.RecencyMaps;
import org.vikela.core.message.facility.AttachmentReceipt;
import org.vikela.core.message.facility.PossessionChallenge;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.inbox.SharedEntries;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.platform.Table;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Lets members that share no session issue second receipts. Challenges and responses spread as
 * first receipts do. The challenger has the item before its challenge and after the response, in
 * one incarnation, so both disks had it when the colleague signed.
 */
public final class PossessionProofs implements Topic {
  private static final Table TABLE = new Table(44, "possession_proof");
  private static final int MAX_RUMORS = 16_384;
  private static final int MAX_EARLY_CHALLENGES = 4_096;

  /**
   * An item that is still offered gets a new challenge this often, since a carrier can lose one.
   */
  private static final long RETRY_INTERVAL_MICROS = 6 * Micros.HOUR;

  private final RumorLog log;
  private final Kernel kernel;
  private final Membership membership;
  private final Incarnations incarnations;
  private final Receipts receipts;
  private final SecondReceipts secondReceipts;
  private final CompletionReceipts completions;
  private final SharedEntries entries;
  private final ReceivedAttachments fragments;
  private final ChangeQueue changes;
  private final int selfIndex;

  /** The challenges that arrived before their items, by {@link #computeItemKey}. Soft state. */
  private final Map<Long, PossessionChallenge> earlyChallenges = new LinkedHashMap<>();

  /**
   * Up to two for each facility. An absent colleague can hold up its items for days, but not those
   * past half of their lifetime, which need one response.
   */
  private final List<ChallengeWindow> windows = new ArrayList<>();

  PossessionProofs(
      Kernel kernel,
      Membership membership,
      Incarnations incarnations,
      Receipts receipts,
      SecondReceipts secondReceipts,
      CompletionReceipts completions,
      SharedEntries entries,
      ReceivedAttachments fragments,
      ChangeQueue changes) {
    log = new RumorLog(kernel, TABLE, MAX_RUMORS);
    this.kernel = kernel;
    this.membership = membership;
    this.incarnations = incarnations;
    this.receipts = receipts;
    this.secondReceipts = secondReceipts;
    this.completions = completions;
    this.entries = entries;
    this.fragments = fragments;
    this.changes = changes;
    selfIndex = membership.getSelf().index();
    log.setRetentionTest(this::isOfOpenItem);
  }

  @Override
  public int getCode() {
    return 6;
  }

  @Override
  public RumorLog getLog() {
    return log;
  }

  @Override
  public boolean isSpreading(Rumor rumor) {
    return receipts.isSpreading(rumor);
  }

  /** A member may have no route to a colleague whom she never meets, so any peer gets a token. */
  @Override
  public boolean shouldForward(Rumor rumor, Member peer, PeerRoute route) {
    PossessionChallenge challenge = PossessionChallenge.read(new ByteReader(rumor.getContent()));
    boolean own = challenge.challenger() == selfIndex || challenge.colleague() == selfIndex;
    return (own && rumor.getPeerTokenCount() > 0) || receipts.shouldForward(rumor, peer, route);
  }

  @Override
  public void accept(Rumor rumor, int ageSeconds) {
    PossessionChallenge challenge = PossessionChallenge.read(new ByteReader(rumor.getContent()));
    if (!joinsTwoMembers(challenge)) {
      return;
    }
    if (Arrays.equals(rumor.getContent(), challenge.encode())) {
      acceptChallenge(challenge, rumor);
    } else if (rumor.getTarget() == challenge.challenger() && isAnswered(challenge, rumor)) {
      addRumor(rumor);
      confirmIfProven(challenge);
    }
  }

  /**
   * Challenges the colleagues for the note with {@code sealedId}, or for the attachment with that
   * fragment, if this member has it with no second receipt.
   *
   * @param needsProof accepts the facilities whose members cannot compare their inboxes instead
   */
  public void issueChallenges(long sealedId, IntPredicate needsProof) {
    advanceWindows();
    challengeItems(sealedId, needsProof);
  }

  private void advanceWindows() {
    // A challenge can append a window.
    for (int index = 0; index < windows.size(); index++) {
      ChallengeWindow window = windows.get(index);
      window.updateRecipients(membership.listRecipients(window.getFacility()));
      window.advanceWindow(sealedId -> challengeItems(sealedId, facility -> true));
    }
  }

  private ChallengeWindow getWindow(int facility, boolean isPastHalfLifetime) {
    for (ChallengeWindow window : windows) {
      if (window.getFacility() == facility && window.isPastHalfLifetime() == isPastHalfLifetime) {
        return window;
      }
    }
    ChallengeWindow window =
        new ChallengeWindow(
            kernel.getClock(), facility, isPastHalfLifetime, membership.listRecipients(facility));
    windows.add(window);
    return window;
  }

  /** Returns whether {@code rumor} is an own challenge that is open, or a response to one. */
  private boolean isOfOpenItem(Rumor rumor) {
    PossessionChallenge challenge = PossessionChallenge.read(new ByteReader(rumor.getContent()));
    long key = computeItemKey(challenge.receipt(), selfIndex);
    return challenge.challenger() == selfIndex
        && windows.stream().anyMatch(window -> window.isOpen(key));
  }

  private void challengeItems(long sealedId, IntPredicate needsProof) {
    SharedEntries.Delivery delivery = entries.findDelivery(sealedId);
    if (delivery != null) {
      int facility = delivery.header().stream().destination();
      if (!delivery.replicated() && needsProof.test(facility)) {
        challengeColleagues(
            sealedId, delivery.receipt(), delivery.header().stream().sender(), facility);
      }
      return;
    }
    for (Rumor completion : completions.listRumors(IdIndex.getPrefix(sealedId))) {
      SecondReceipt signed = SecondReceipt.decode(completion.getContent());
      if (signed.signer() == selfIndex
          && needsProof.test(signed.facility())
          && !secondReceipts.hasMemberSigned(signed.receipt())) {
        challengeColleagues(sealedId, signed.receipt(), completion.getTarget(), signed.facility());
      }
    }
  }

  private void challengeColleagues(long sealedId, byte[] receipt, int sender, int facility) {
    boolean isPastHalfLifetime = entries.isPastHalfLifetime(getMessageId(receipt));
    byte[] nonceInput =
        new ByteWriter()
            .writeRaw(receipt)
            .writeLong(kernel.getEpoch())
            .writeLong(kernel.getClock().getAgeMicros() / RETRY_INTERVAL_MICROS)
            .writeBoolean(isPastHalfLifetime)
            .toByteArray();
    byte[] secret = membership.getPrivateKeys().deriveSecret("possession nonce");
    long nonce = new ByteReader(Hashes.computeHmac(secret, nonceInput)).readLong();
    for (int colleague : listColleagues(facility)) {
      PossessionChallenge challenge =
          new PossessionChallenge(
              receipt, sender, facility, selfIndex, kernel.getIncarnation(), nonce, colleague);
      if (joinsTwoMembers(challenge)
          && !isStored(challenge)
          && hasItem(challenge)
          && getWindow(facility, isPastHalfLifetime)
              .openItem(computeItemKey(receipt, selfIndex), sealedId)) {
        startRumor(challenge.encode(), colleague);
      }
      Optional.ofNullable(earlyChallenges.remove(computeItemKey(receipt, colleague)))
          .ifPresent(this::answerChallenge);
    }
  }

  /** An own challenge that a peer returns may be from a lost disk, so it is never stored. */
  private void acceptChallenge(PossessionChallenge challenge, Rumor rumor) {
    if (challenge.challenger() != selfIndex
        && rumor.getTarget() == challenge.colleague()
        && addRumor(rumor)
        && challenge.colleague() == selfIndex) {
      answerChallenge(challenge);
    }
  }

  private void answerChallenge(PossessionChallenge challenge) {
    if (hasItem(challenge)) {
      startRumor(
          challenge.signResponse(membership, kernel.getIncarnation()), challenge.challenger());
    } else {
      long key = computeItemKey(challenge.receipt(), challenge.challenger());
      RecencyMaps.putNewest(earlyChallenges, key, challenge, MAX_EARLY_CHALLENGES);
    }
  }

  private static long computeItemKey(byte[] receipt, int challenger) {
    return ReceiptHash.compute(receipt).suffix() + challenger;
  }

  /**
   * A second receipt deletes the carriers' copies, which are the only source for a third member. So
   * it waits for every colleague during the first half of the note's lifetime.
   */
  private void confirmIfProven(PossessionChallenge challenge) {
    long messageId = getMessageId(challenge.receipt());
    if (challenge.challenger() != selfIndex
        || challenge.incarnation() != kernel.getIncarnation()
        || !isStored(challenge)
        || !hasItem(challenge)
        || !(entries.isPastHalfLifetime(messageId) || haveAllColleaguesAnswered(challenge))) {
      return;
    }
    receipts.getHoldings().runWithColleague(challenge.colleague(), () -> confirmItem(challenge));
    long key = computeItemKey(challenge.receipt(), selfIndex);
    windows.forEach(window -> window.closeItem(key));
    advanceWindows();
  }

  private void confirmItem(PossessionChallenge challenge) {
    if (AttachmentReceipt.decode(challenge.receipt()) == null) {
      entries.recordProvenReplication(getMessageId(challenge.receipt()));
    } else {
      secondReceipts.issueReceipt(
          challenge.sender(), challenge.facility(), challenge.receipt(), true);
    }
  }

  private boolean haveAllColleaguesAnswered(PossessionChallenge answered) {
    return listColleagues(answered.facility()).stream()
        .filter(colleague -> colleague != answered.colleague())
        .map(answered::withColleague)
        .allMatch(
            challenge ->
                log.listByPrefix(challenge.computeResponsePrefix()).stream()
                    .anyMatch(response -> isAnswered(challenge, response)));
  }

  /** A response from before a known fence of its signer may be from a lost disk. */
  private boolean isAnswered(PossessionChallenge challenge, Rumor response) {
    Member signer = membership.findMember(challenge.colleague());
    return signer != null
        && challenge.isAnsweredBy(
            response.getContent(), membership, signer, incarnations.getIncarnation(signer));
  }

  private boolean hasItem(PossessionChallenge challenge) {
    AttachmentReceipt attachment = AttachmentReceipt.decode(challenge.receipt());
    if (attachment == null) {
      return entries.hasSharedNote(getMessageId(challenge.receipt()));
    }
    AttachmentId id =
        new AttachmentId(challenge.sender(), attachment.messageId(), attachment.position());
    return fragments.isHolderOf(id);
  }

  private boolean joinsTwoMembers(PossessionChallenge challenge) {
    return membership.findFacility(challenge.facility()) != null
        && challenge.challenger() != challenge.colleague()
        && membership
            .listRecipients(challenge.facility())
            .containsAll(List.of(challenge.challenger(), challenge.colleague()));
  }

  private boolean isStored(PossessionChallenge challenge) {
    byte[] content = challenge.encode();
    Rumor stored = log.find(ReceiptHash.compute(content).messageId());
    return stored != null && Arrays.equals(stored.getContent(), content);
  }

  private List<Integer> listColleagues(int facility) {
    return membership.listRecipients(facility).stream()
        .filter(index -> index != selfIndex)
        .collect(Collectors.toList());
  }

  private static long getMessageId(byte[] receipt) {
    AttachmentReceipt attachment = AttachmentReceipt.decode(receipt);
    return attachment == null ? ReceiptHash.compute(receipt).messageId() : attachment.messageId();
  }

  private void startRumor(byte[] content, int target) {
    Rumor rumor = new Rumor(content, target, false);
    rumor.addTokens(Receipts.getInitialTokenCount(rumor));
    addRumor(rumor);
  }

  /** Returns false if {@code rumor} was known. */
  private boolean addRumor(Rumor rumor) {
    if (rumor.getTarget() == selfIndex) {
      rumor.markArrived();
    }
    boolean added = log.add(rumor);
    if (added) {
      changes.addRumor(rumor);
    }
    return added;
  }
}
