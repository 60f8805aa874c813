package org.vikela.core.message;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;

/** An enrolled device whose message channel sends hand-built messages in the documented format. */
final class ScriptedPeer {
  private static final int START = 0;
  private static final int OFFER = 1;
  private static final int ANSWER = 2;
  private static final int BODIES = 3;
  private static final int RESULT = 4;
  private static final int ANNOUNCEMENT = 5;
  private static final int RUMORS = 8;
  private static final int CURSORS = 9;
  private static final int TOKENS = 10;
  private static final int ALL_HEADER_FIELDS = 0b1011_1110;
  private static final int ALL_SOURCE_FIELDS = 0b1111;

  private final TestNetwork network;
  private final TestDevice device;
  private final List<ByteWriter> script = new ArrayList<>();
  private @Nullable Reply offerReply;
  private int refusalCount;

  ScriptedPeer(TestNetwork network, TestDevice device) {
    this.network = network;
    this.device = device;
    ByteWriter start = new ByteWriter().writeByte(START);
    new FieldWriter(start).writeVarint(1, 1).writeBoolean(2, false).writeBytes(3, new byte[1]);
    script.add(start);
  }

  static byte[] readSealedNote(TestDevice holder, long messageId) {
    byte[] row =
        holder.getStore().get(MessageTables.SEALED_NOTE, MessageTables.encodeKey(messageId));
    return Objects.requireNonNull(row).clone();
  }

  /** Adds a body and, if {@code tokenCount} is positive, tokens for it. */
  ScriptedPeer addTransfer(byte[] sealedNote, int tokenCount) {
    ByteWriter message = new ByteWriter().writeByte(BODIES).writeVarint(1);
    SealedNote note = SealedNote.decode(sealedNote);
    NoteHeader header = note.header();
    StreamId stream = header.stream();
    int ciphertextBytes = sealedNote.length - note.associatedBytes();
    message.writeVarint(0).writeVarint(2 * (ciphertextBytes * 3L + 2));
    message.writeRaw(sealedNote, 0, SealedNote.HEADER_OFFSET);
    message.writeByte(ALL_HEADER_FIELDS | (header.priority() == Priority.URGENT ? 1 : 0));
    message.writeVarint(stream.destination()).writeVarint(stream.sender());
    message
        .writeByte(ALL_SOURCE_FIELDS)
        .writeVarint(stream.senderIncarnation())
        .writeVarint(stream.destinationIncarnation());
    message.writeFixed(header.epoch(), Epochs.BYTES).writeVarint(header.firstSequence());
    message.writeBytes(header.extension().fields()).writeVarint(header.sequence());
    header.predecessors().write(message.writeVarint(header.ttlSeconds()), header.sequence());
    script.add(message.writeRaw(sealedNote, note.associatedBytes(), ciphertextBytes));
    if (tokenCount > 0) {
      script.add(
          new ByteWriter()
              .writeByte(TOKENS)
              .writeVarint(1)
              .writeVarint(2L * tokenCount)
              .writeVarint(0));
    }
    return this;
  }

  ScriptedPeer addReceipt(byte[] receipt, TestDevice target) {
    ByteWriter message =
        new ByteWriter().writeByte(RUMORS).writeVarint(0).writeVarint(1).writeBytes(receipt);
    script.add(message.writeVarint(target.getIndex()).writeByte(0).writeByte(0));
    return this;
  }

  ScriptedPeer addAnnouncement(Announcement announcement) {
    script.add(announcement.write(new ByteWriter().writeByte(ANNOUNCEMENT)).writeVarint(0));
    return this;
  }

  ScriptedPeer addCursorReport(byte[] report) {
    script.add(new ByteWriter().writeByte(CURSORS).writeRaw(report));
    return this;
  }

  /** Answers the offer of one note with {@code reply}. */
  ScriptedPeer answerOffer(Reply reply) {
    offerReply = reply;
    return this;
  }

  /** Accepts the offer of one note, then refuses its tokens {@code count} times. */
  ScriptedPeer refuseTransfer(int count) {
    refusalCount = count;
    return answerOffer(Reply.ACCEPTED);
  }

  void runSession(TestDevice peer) {
    device.call(
        services -> {
          Internals.getSessions(services).register(Channel.MESSAGE, this::openConversation);
          return services;
        });
    network.runSessions(device, peer);
  }

  private Conversation openConversation(Session session) {
    script.forEach(message -> session.send(Channel.MESSAGE, message));
    return message -> {
      int type = message.readByte();
      if (type == OFFER && offerReply != null) {
        ByteWriter answer = new ByteWriter().writeByte(ANSWER);
        offerReply.write(answer);
        session.send(Channel.MESSAGE, answer);
      }
      if (type == BODIES) {
        session.send(Channel.MESSAGE, new ByteWriter().writeByte(RESULT).writeVarint(0));
      }
      for (int count = 0; type == TOKENS && count < refusalCount; count++) {
        ByteWriter result = new ByteWriter().writeByte(RESULT).writeVarint(1).writeVarint(0);
        Reply.REFUSED.write(result);
        session.send(Channel.MESSAGE, result);
      }
    };
  }
}
