package org.vikela.core.message.exchange;

import java.util.HashSet;
import java.util.Set;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Answers the peer's offers and takes its transfers. A transfer's id is its position in the
 * session, whose cipher rejects a repeated frame, so none is credited twice.
 */
final class TransferReceiver {
  private final ExchangeContext context;
  private final NoteIntake intake;
  private final Session session;
  private final NoteDeltaCodec codec;
  private final Set<Integer> announcedDevices = new HashSet<>();
  private final CursorSender cursors;
  private long receivedCount;

  /** Notes for this device that were accepted and have not arrived. */
  private int awaitedCount;

  TransferReceiver(ExchangeContext context, Session session) {
    this.context = context;
    this.session = session;
    intake = context.intake();
    cursors = new CursorSender(context, session);
    codec = new NoteDeltaCodec(context.keys());
  }

  void onOffer(ByteReader message) {
    ByteWriter answer = MessageType.ANSWER.createMessage();
    boolean wholeIds = message.readBoolean();
    int remainingCount = OfferSender.MAX_PAGE_SIZE;
    for (TrafficClass trafficClass : TrafficClass.IN_ORDER) {
      int count = message.readBounded(remainingCount);
      remainingCount -= count;
      boolean affordable = count > 0 && context.hasEnergyFor(trafficClass);
      int prefix = 0;
      for (int index = 0; index < count; index++) {
        Reply reply;
        if (trafficClass.isDirect()) {
          reply = answerDirectOffer(message.readLong());
        } else if (wholeIds) {
          long messageId = message.readLong();
          reply =
              declineIfCovered(intake.answerRelayOffer(messageId), IdIndex.getPrefix(messageId));
        } else {
          prefix = IdPrefix.read(message, prefix);
          reply = answerPrefix(prefix);
        }
        (affordable || !reply.isAcceptance() ? reply : Reply.REFUSED).write(answer);
      }
    }
    session.send(Channel.MESSAGE, answer);
  }

  /** Sends a result only if the peer asks for one or a transfer was not simply accepted. */
  void onTransfer(ByteReader message) {
    boolean resultNeeded = message.readBoolean();
    ByteWriter result = MessageType.RESULT.createMessage().writeVarint(receivedCount++);

    for (int index = 0; message.hasRemaining(); index++) {
      if (index == OfferSender.MAX_PAGE_SIZE) {
        throw new MalformedDataException("a message has more than " + index + " transfers");
      }
      Transfer transfer = Transfer.read(message, context, codec);
      Reply reply = transfer == null ? Reply.REFUSED : receive(transfer);
      if (reply.kind() != Reply.Kind.ACCEPTED) {
        reply.write(result.writeVarint(index));
        resultNeeded = true;
      }
    }
    if (resultNeeded) {
      session.send(Channel.MESSAGE, result);
    }
  }

  /** Sends the known announcement of {@code deviceIndex}, once in a session. */
  void sendAnnouncement(int deviceIndex, long peerKnownIncarnation) {
    Announcement announcement = context.relay().incarnations().findAnnouncement(deviceIndex);
    if (announcement != null
        && announcement.incarnation() > peerKnownIncarnation
        && announcedDevices.add(deviceIndex)) {
      session.send(Channel.MESSAGE, announcement.write(MessageType.ANNOUNCEMENT.createMessage()));
    }
  }

  /** Reports this device's cursors once the peer's notes for it have arrived. */
  void sendOwnReports() {
    if (awaitedCount == 0) {
      cursors.sendOwnReports();
    }
  }

  private Reply answerDirectOffer(long messageId) {
    Reply reply = intake.answerDirectOffer(messageId);
    Rumor receipt = context.relay().receipts().getLog().find(messageId);
    if (receipt != null) {
      cursors.onNoteBrought(receipt.getTarget());
    }
    awaitedCount += reply.isAcceptance() ? 1 : 0;
    return reply;
  }

  /** A receipt is preferred to a report, as it is smaller and may reach the sender. */
  private Reply declineIfCovered(Reply reply, int prefix) {
    return reply.isAcceptance() && cursors.sendCoveringReport(prefix) ? Reply.COVERED : reply;
  }

  /** Only carriers use cached keys, so a false key cannot keep a note from its destination. */
  private Reply answerPrefix(int prefix) {
    Reply reply = declineIfCovered(intake.answerRelayOfferByPrefix(prefix), prefix);
    return reply.equals(Reply.ACCEPTED) && context.keys().hasKey(IdPrefix.getKeyTag(prefix))
        ? Reply.KEY_KNOWN
        : reply;
  }

  private Reply receive(Transfer transfer) {
    int peerIndex = session.getPeer().index();
    SealedNote note = transfer.note();
    Reply reply =
        note == null
            ? intake.receiveTokens(transfer.messageId(), transfer.tokenCount(), peerIndex)
            : intake.receiveNote(note, transfer.createdMicros(), transfer.tokenCount(), peerIndex);
    if (note != null) {
      StreamId stream = note.header().stream();
      if (reply.kind() == Reply.Kind.REFUSED) {
        sendAnnouncement(stream.destination(), stream.destinationIncarnation());
      } else if (stream.destination() == context.membership().getSelf().index()) {
        context.routing().onNoteReceived(stream.sender());
        cursors.onNoteBrought(stream.sender());
        awaitedCount = Math.max(0, awaitedCount - 1);
      }
    }
    boolean inherited = transfer.inheritedMicros() != Transfer.NOT_INHERITED;
    Copy copy = inherited ? context.relay().buffer().findCopy(transfer.messageId()) : null;
    if (copy != null) {
      context
          .relay()
          .buffer()
          .promoteCopies(
              copy.getStream(), copy.getSequence(), transfer.inheritedMicros(), peerIndex);
    }
    return reply;
  }
}
