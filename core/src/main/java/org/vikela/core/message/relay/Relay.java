package org.vikela.core.message.relay;

import org.vikela.core.discovery.Discovery;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.cursor.CursorCache;
import org.vikela.core.message.cursor.CursorPublisher;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.routing.Routing;

/** A device's stored state about notes. */
public record Relay(
    CopyBuffer buffer,
    Outbox outbox,
    Inbox inbox,
    Incarnations incarnations,
    Receipts receipts,
    ResetNotices notices,
    CursorPublisher cursorPublisher,
    CursorCache cursorCache,
    PriorityInheritance inheritance,
    RelayListener listener) {
  /** Loads everything but bodies from the store, and starts the periodic sweep. */
  public static Relay load(
      Kernel kernel,
      Membership membership,
      Discovery discovery,
      Routing routing,
      RelayListener listener) {
    int selfIndex = membership.getSelf().index();
    CopyBuffer buffer = new CopyBuffer(kernel, selfIndex, discovery::setCarryingUrgent);
    Incarnations incarnations = new Incarnations(kernel, membership);
    NoteCipher cipher = new NoteCipher(kernel, membership);
    Outbox outbox = new Outbox(kernel, membership, buffer, incarnations, cipher);
    Receipts receipts = new Receipts(kernel, selfIndex, buffer, outbox, listener);
    CursorPublisher publisher = new CursorPublisher(kernel, membership);
    Relay relay =
        new Relay(
            buffer,
            outbox,
            new Inbox(kernel, membership, cipher, publisher, receipts::issue),
            incarnations,
            receipts,
            new ResetNotices(kernel, membership, incarnations, buffer, outbox),
            publisher,
            new CursorCache(kernel.getClock(), membership, buffer),
            new PriorityInheritance(buffer, routing.isPriorityInherited(), listener),
            listener);
    new Sweeper(kernel, relay, cipher).start();
    return relay;
  }

  /** Applies priority inheritance to a new {@code copy}, and offers it to the peers in range. */
  public void onCopyAdded(Copy copy, int sourceIndex) {
    inheritance.onCopyAdded(copy, sourceIndex);
    listener.onCopyAvailable(copy, sourceIndex);
  }
}
