package org.vikela.core.fuzz;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import java.util.ArrayList;
import java.util.List;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Fuzzer-chosen edits to a sequence of well-formed messages. An empty input changes nothing. */
final class MessageEdits {
  private static final int MAX_EDITS = 8;
  private static final int MAX_MESSAGE_INDEX = 31;
  private static final int MAX_EDIT_BYTES = 15;

  /**
   * Replaces {@code removedCount} bytes at {@code offset}, modulo the size, by {@code inserted}.
   */
  private record Edit(
      int messageIndex, int offset, int removedCount, byte[] inserted, boolean keepsOriginal) {
    byte[] applyTo(byte[] message) {
      int start = offset % (message.length + 1);
      int end = Math.min(message.length, start + removedCount);
      ByteWriter edited = new ByteWriter().writeRaw(message, 0, start).writeRaw(inserted);
      return edited.writeRaw(message, end, message.length - end).toByteArray();
    }
  }

  private final List<Edit> edits = new ArrayList<>();
  private int messageCount;

  MessageEdits(FuzzedDataProvider data) {
    while (data.remainingBytes() > 0 && edits.size() < MAX_EDITS) {
      edits.add(
          new Edit(
              data.consumeInt(0, MAX_MESSAGE_INDEX),
              data.consumeInt(0, data.consumeBoolean() ? Short.MAX_VALUE : Byte.MAX_VALUE),
              data.consumeInt(0, data.consumeBoolean() ? MAX_EDIT_BYTES : 3),
              consumeInsertion(data),
              data.consumeBoolean()));
    }
  }

  /** Returns what is sent instead of the next message: edited, and possibly after the original. */
  List<byte[]> editMessage(byte[] message) {
    List<byte[]> messages = new ArrayList<>();
    byte[] edited = message;
    for (Edit edit : edits) {
      if (edit.messageIndex() == messageCount) {
        if (edit.keepsOriginal()) {
          messages.add(edited);
        }
        edited = edit.applyTo(edited);
      }
    }
    messageCount++;
    messages.add(edited);
    return messages;
  }

  byte[] editFrame(byte[] frame) {
    List<byte[]> frames = editMessage(frame);
    return frames.get(frames.size() - 1);
  }

  /** Edits the handshake's confirmation, then each channel's messages inside valid framing. */
  byte[] editSessionPlaintext(byte[] plaintext) {
    if (messageCount == 0) {
      return editFrame(plaintext);
    }
    ByteReader reader = new ByteReader(plaintext);
    ByteWriter frame = new ByteWriter().writeVarint(reader.readVarint());
    while (reader.hasRemaining()) {
      int channel = reader.readByte();
      editMessage(reader.readBytes())
          .forEach(message -> frame.writeByte(channel).writeBytes(message));
    }
    return frame.toByteArray();
  }

  /** Half of the insertions are varints just below a power of two, which provoke overflows. */
  private static byte[] consumeInsertion(FuzzedDataProvider data) {
    return data.consumeBoolean()
        ? new ByteWriter()
            .writeVarint(Long.MAX_VALUE >>> data.consumeInt(0, Long.SIZE - 1))
            .toByteArray()
        : data.consumeBytes(data.consumeInt(0, MAX_EDIT_BYTES));
  }
}
