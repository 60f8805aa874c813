package org.vikela.core.message.exchange;

import java.util.function.Predicate;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Recoveries;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;
import org.vikela.core.wire.ByteReader;

/**
 * The only conversation of a recovery session. A member reads a retired or replaced handset's notes
 * as those of any former member, and every other record is skipped.
 */
public final class RecoveryExchange implements Conversation {
  private final Session session;
  private final MemberSync sync;
  private final Recoveries recoveries;
  private final Predicate<EnergyUse> hasEnergyFor;
  private final int openingEntryCount;
  private boolean itemReceived;

  private RecoveryExchange(
      Session session, MemberSync sync, Recoveries recoveries, Predicate<EnergyUse> hasEnergyFor) {
    this.session = session;
    this.sync = sync;
    this.recoveries = recoveries;
    this.hasEnergyFor = hasEnergyFor;
    openingEntryCount = recoveries.getEntryCount();
  }

  public static void registerProtocol(
      Kernel kernel, Membership membership, Sessions sessions, Discovery discovery, Relay relay) {
    sessions.registerRecovery(
        recoveries ->
            session ->
                new RecoveryExchange(
                    session,
                    new MemberSync(
                        session, membership, relay, new NoteIntake(kernel, membership, relay)),
                    recoveries,
                    discovery::hasSpareEnergy));
  }

  @Override
  public void onMessage(ByteReader message) {
    switch (MessageType.read(message)) {
      case SYNC_REQUEST -> sync.onRequest(Feed.read(message), message);
      case SYNC_OFFER -> sync.onOffer(Feed.read(message), message, hasEnergyFor);
      case SYNC_ANSWER -> sync.onAnswer(Feed.read(message), message);
      case SYNC_ITEM -> {
        itemReceived = true;
        sync.onItem(Feed.read(message), message);
      }
      case SYNC_CHECKPOINT -> sync.onCheckpoint(Feed.read(message), message);
      default -> {}
    }
  }

  @Override
  public boolean sendBulk() {
    // A withdrawn handset has no other use for its energy.
    return sync.sendBatch(false, use -> !session.isInitiator() || hasEnergyFor.test(use));
  }

  @Override
  public void onClosed(boolean acknowledged) {
    if (session.isComplete() && sync.areAllFeedsOpen()) {
      recoveries.recordCompletion(session.getPeer(), openingEntryCount);
    } else if (itemReceived && sync.areAllFeedsOpen()) {
      recoveries.recordProgress(session.getPeer());
    }
  }
}
