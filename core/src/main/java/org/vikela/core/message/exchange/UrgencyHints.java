package org.vikela.core.message.exchange;

import java.util.List;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Tells a peer up to which sequence a stream is urgent, so that its own copies inherit that. */
final class UrgencyHints {
  /** Whether an offer of urgent notes comes with hints, even if the peer then takes no token. */
  static final Parameter ENABLED = Parameter.createSwitch("message.urgency_hints", true);

  private UrgencyHints() {}

  /** Sends a hint for the last of each run of {@code urgentCopies} from one stream. */
  static void send(ExchangeContext context, Session session, List<Copy> urgentCopies) {
    if (urgentCopies.isEmpty()
        || !context.routing().isPriorityInherited()
        || !context.kernel().getPolicies().isEnabled(ENABLED)) {
      return;
    }
    ByteWriter message = MessageType.URGENCY.createMessage();
    for (int index = 0; index < urgentCopies.size(); index++) {
      Copy copy = urgentCopies.get(index);
      if (index + 1 == urgentCopies.size()
          || !copy.getStream().equals(urgentCopies.get(index + 1).getStream())) {
        copy.getStream().write(message).writeVarint(copy.getSequence());
        context.writeAge(message, copy.getPriorityStartMicros());
      }
    }
    session.send(Channel.MESSAGE, message);
  }

  static void receive(ExchangeContext context, ByteReader message) {
    for (int count = 0; count < OfferSender.MAX_PAGE_SIZE && message.hasRemaining(); count++) {
      context
          .relay()
          .inheritance()
          .promote(
              StreamId.read(message),
              message.readVarint(),
              context.readStartMicros(message),
              Rumor.NO_PEER);
    }
  }
}
