package org.vikela.core.message.buffer;

import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.routing.RoutedNote;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** What a device keeps on the heap about one copy: 72 bytes. Times are on its age clock. */
public final class Copy implements RoutedNote {
  private final long messageId;
  private final long hashSuffix;
  private final long sequence;
  private final long createdMicros;
  private final int lifetimeSeconds;
  private final int sizeBytes;
  private final boolean sentUrgent;
  private StreamId stream;
  private long priorityStartMicros;
  private boolean urgent;
  private int tokenCount;

  /** Describes {@code note}, with no token until a {@link CopyBuffer} adds it. */
  public Copy(SealedNote note, long createdMicros) {
    NoteHeader header = note.header();
    messageId = note.getMessageId();
    hashSuffix = note.hash().suffix();
    stream = header.stream();
    sequence = header.sequence();
    lifetimeSeconds = header.getLifetimeSeconds();
    sizeBytes = note.bytes().length;
    sentUrgent = header.priority() == Priority.URGENT;
    urgent = sentUrgent;
    this.createdMicros = createdMicros;
    priorityStartMicros = createdMicros;
  }

  /** Decodes a row of {@link MessageTables#COPY}. */
  Copy(byte[] key, byte[] row) {
    ByteReader reader = new ByteReader(row);
    messageId = new ByteReader(key).readLong();
    hashSuffix = reader.readLong();
    stream = StreamId.read(reader);
    sequence = reader.readVarint();
    lifetimeSeconds = reader.readBounded(Integer.MAX_VALUE);
    sizeBytes = reader.readBounded(Integer.MAX_VALUE);
    createdMicros = reader.readLong();
    priorityStartMicros = createdMicros + reader.readVarint();
    sentUrgent = reader.readBoolean();
    urgent = reader.readBoolean();
    tokenCount = reader.readBounded(Integer.MAX_VALUE);
  }

  byte[] encodeRow() {
    ByteWriter row = stream.write(new ByteWriter().writeLong(hashSuffix)).writeVarint(sequence);
    row.writeVarint(lifetimeSeconds).writeVarint(sizeBytes).writeLong(createdMicros);
    row.writeVarint(priorityStartMicros - createdMicros)
        .writeBoolean(sentUrgent)
        .writeBoolean(urgent);
    return row.writeVarint(tokenCount).toByteArray();
  }

  public long getMessageId() {
    return messageId;
  }

  public ReceiptHash getHash() {
    return new ReceiptHash(messageId, hashSuffix);
  }

  public StreamId getStream() {
    return stream;
  }

  public long getSequence() {
    return sequence;
  }

  /** Returns the latest time at which the note can have been created. */
  public long getCreatedMicros() {
    return createdMicros;
  }

  public long getExpiryMicros() {
    return createdMicros + lifetimeSeconds * Micros.SECOND;
  }

  public boolean wasSentUrgent() {
    return sentUrgent;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public int getSender() {
    return stream.sender();
  }

  @Override
  public int getDestination() {
    return stream.destination();
  }

  @Override
  public boolean isUrgent() {
    return urgent;
  }

  @Override
  public long getPriorityStartMicros() {
    return priorityStartMicros;
  }

  /** Returns 0 once the copy has been deleted. */
  @Override
  public int getTokenCount() {
    return tokenCount;
  }

  void setTokenCount(int tokenCount) {
    this.tokenCount = tokenCount;
  }

  /** Replaces the stream id with an equal instance that other copies share. */
  void shareStream(StreamId shared) {
    stream = shared;
  }

  void markUrgent(long startMicros) {
    urgent = true;
    priorityStartMicros = Math.max(priorityStartMicros, startMicros);
  }
}
