package org.vikela.core.message.exchange;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Protocol;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/** Runs the message channel of every session, and passes new copies on to the peers in range. */
public final class MessageProtocol implements Protocol {

  private final Map<Session, PeerExchange> exchanges = new LinkedHashMap<>();
  private final Reconnector reconnector;
  private final ExchangeContext context;
  private Consumer<Copy> copyListener = copy -> {};

  private boolean carryingUrgent;

  public MessageProtocol(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Discovery discovery,
      Routing routing,
      Relay relay) {
    reconnector = new Reconnector(kernel, sessions);
    sessions
        .getNeighborhood()
        .addContactListener(
            neighbor -> reconnector.onContactStarted(neighbor.getMember().index(), relay.buffer()));
    context =
        new ExchangeContext(
            kernel,
            membership,
            sessions,
            discovery,
            routing,
            relay,
            new NoteIntake(kernel, membership, relay),
            new KeyCache(),
            new BatchSizer());
  }

  public void setCopyListener(Consumer<Copy> listener) {
    copyListener = listener;
  }

  @Override
  public Conversation open(Session session) {
    session.send(Channel.MESSAGE, context.createStart(session).encode());
    return new MessageConversation(session);
  }

  /** Offers the step's changes to the open sessions, and asks for sessions with other neighbors. */
  public void drainChanges() {
    if (carryingUrgent != (context.relay().buffer().getUrgentCount() > 0)) {
      carryingUrgent = !carryingUrgent;
      context.discovery().setCarryingUrgent(carryingUrgent);
    }
    ChangeQueue changes = context.relay().changes();
    if (!changes.isEmpty()) {
      changes.drainCopies().forEach(this::onCopyAvailable);
      changes.drainRumors().forEach(this::onRumorAdded);
    }
  }

  private void onCopyAvailable(Copy copy) {
    int sourceIndex = copy.getSourceIndex();
    context.relay().buffer().getOfferLog().recordChange(copy);
    // In a crowd, overlapping sessions that relayed to each other would keep each other open.
    boolean forAnyPeer = !context.isInCrowd() || sourceIndex == Rumor.NO_PEER;
    exchanges.forEach(
        (session, exchange) -> {
          int peerIndex = session.getPeer().index();
          if (peerIndex != sourceIndex
              && (forAnyPeer || (peerIndex == copy.getDestination() && copy.isUrgent()))) {
            exchange.onCopyAvailable(copy);
          }
        });
    if (!context.isInCrowd()) {
      reconnector.onCopyAvailable(copy, sourceIndex);
    }
    copyListener.accept(copy);
  }

  private void onRumorAdded(Rumor rumor) {
    if (!rumor.hasArrived()) {
      exchanges.keySet().forEach(Session::requestPoll);
      if (!context.isInCrowd()) {
        reconnector.addTarget(rumor.getTarget(), false);
      }
    }
  }

  /** Waits for the peer's {@code START}, which follows its routing messages. */
  private final class MessageConversation implements Conversation {
    private final Session session;
    private @Nullable PeerExchange exchange;

    MessageConversation(Session session) {
      this.session = session;
    }

    @Override
    public void onMessage(ByteReader message) {
      MessageType type = MessageType.read(message);
      if (exchange != null) {
        exchange.onMessage(type, message);
      } else if (type == MessageType.START) {
        exchange = new PeerExchange(context, session, Start.read(message));
        exchanges.put(session, exchange);
      } else {
        throw new MalformedDataException("message type " + type + " arrived before START");
      }
    }

    @Override
    public boolean isBusy() {
      return exchange != null && exchange.isBusy();
    }

    @Override
    public boolean sendBulk() {
      return exchange != null && exchange.sendBulk();
    }

    @Override
    public void onClosed(boolean acknowledged) {
      exchanges.remove(session);
      if (exchange != null) {
        exchange.onClosed(acknowledged);
      }
    }
  }
}
