package org.vikela.core.message.buffer;

import java.util.Comparator;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.GracePeriod;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.routing.RoutedNote;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** What a device keeps on the heap about one copy: 120 bytes. Times are on its age clock. */
public final class Copy implements RoutedNote {
  /** The most tokens that a copy can hold, and so the highest copy limit. */
  private static final int MAX_TOKENS = 1 << 30;

  /**
   * Orders notes by stream, and within a stream by sequence. Fragments follow, those with the most
   * tokens first, so that the next contact starts with what a cut one did not take.
   */
  public static final Comparator<Copy> SEND_ORDER =
      Comparator.<Copy>comparingInt(copy -> copy.fragment ? -copy.tokenCount : Integer.MIN_VALUE)
          .thenComparing(SortedCopies::compareCopies);

  private static final int STAMP_TAG = 1;
  private static final int EXCESS_TAG = 2;
  private static final int FRAGMENT_TAG = 8;
  private static final int PINNED_TAG = 9;
  private static final int EXPORTED_TAG = 10;
  private static final int PLACEHOLDER_TAG = 11;
  private static final int SPARE_KEPT_TAG = 12;
  private static final int RETAINED_TAG = 13;
  private static final int STATUS_TAG = 20;

  private final long messageId;
  private final long hashSuffix;
  private final int sequence;

  private final int lifetimeSeconds;
  private final int sizeBytes;
  private final boolean sentUrgent;
  private final boolean fragment;
  private final boolean status;
  private final int sender;
  private final int destination;
  private final long senderIncarnation;
  private final long destinationIncarnation;

  /** When the copy's age was stated, and its {@link Age#getExcessCode} at that time. */
  private final long stampMicros;

  private final int excessCode;

  /**
   * The proven outages since {@link #stampMicros}, by which the two times below have moved back.
   */
  private int provenSeconds;

  private long createdMicros;
  private long priorityStartMicros;
  private boolean mayHaveLeft;
  private boolean urgent;
  private int tokenCount;

  private int sourceIndex;
  private boolean queued;
  private boolean pinned;
  private boolean exported;
  private boolean placeholder;
  private boolean spareKept;
  private boolean retained;
  private long peerBits;

  /**
   * Describes {@code note}, which had {@code age} at {@code stampMicros}. It has no token until a
   * {@link CopyBuffer} adds it.
   */
  public Copy(SealedNote note, Age age, long stampMicros) {
    NoteHeader header = note.header();
    messageId = note.getMessageId();
    hashSuffix = note.hash().suffix();
    sender = header.stream().sender();
    senderIncarnation = header.stream().senderIncarnation();
    destination = header.stream().destination();
    destinationIncarnation = header.stream().destinationIncarnation();
    sequence = Math.toIntExact(header.sequence());
    lifetimeSeconds = header.getLifetimeSeconds();
    sizeBytes = note.bytes().length;
    sentUrgent = header.priority() == Priority.URGENT;
    urgent = sentUrgent;
    fragment = header.isFragment();
    status = fragment && header.isStatus();
    this.stampMicros = stampMicros;
    excessCode = age.getExcessCode();
    createdMicros = stampMicros - age.minimumMicros();
    priorityStartMicros = createdMicros;
  }

  /** Decodes a row of {@link MessageTables#COPY}. */
  Copy(byte[] key, byte[] row) {
    ByteReader reader = new ByteReader(row);
    messageId = new ByteReader(key).readLong();
    hashSuffix = reader.readLong();
    StreamId stream = StreamId.read(reader);
    sender = stream.sender();
    senderIncarnation = stream.senderIncarnation();
    destination = stream.destination();
    destinationIncarnation = stream.destinationIncarnation();
    sequence = reader.readBounded(Integer.MAX_VALUE);
    lifetimeSeconds = reader.readBounded(Integer.MAX_VALUE);
    sizeBytes = reader.readBounded(Integer.MAX_VALUE);
    createdMicros = reader.readLong();
    priorityStartMicros = createdMicros + reader.readVarint();
    sentUrgent = reader.readBoolean();
    urgent = reader.readBoolean();
    tokenCount = reader.readBounded(Integer.MAX_VALUE);
    FieldReader fields = new FieldReader(reader);
    // A row of storage format 1 has no stamp, and is older than every recorded outage.
    stampMicros = fields.getVarint(STAMP_TAG, Math.max(0, createdMicros));
    excessCode = (int) fields.getVarint(EXCESS_TAG, 0);
    pinned = fields.getBoolean(PINNED_TAG);
    exported = fields.getBoolean(EXPORTED_TAG);
    placeholder = fields.getBoolean(PLACEHOLDER_TAG);
    spareKept = fields.getBoolean(SPARE_KEPT_TAG);
    retained = fields.getBoolean(RETAINED_TAG);
    fragment = fields.getBoolean(FRAGMENT_TAG);
    status = fields.getBoolean(STATUS_TAG);
    mayHaveLeft = true;
  }

  byte[] encodeRow() {
    ByteWriter row =
        getStream().write(new ByteWriter().writeLong(hashSuffix)).writeVarint(sequence);
    row.writeVarint(lifetimeSeconds).writeVarint(sizeBytes).writeLong(getStatedCreationMicros());
    row.writeVarint(priorityStartMicros - createdMicros)
        .writeBoolean(sentUrgent)
        .writeBoolean(urgent);
    FieldWriter fields =
        new FieldWriter(row.writeVarint(tokenCount))
            .writeVarint(STAMP_TAG, stampMicros)
            .writeBoolean(PINNED_TAG, pinned)
            .writeBoolean(EXPORTED_TAG, exported)
            .writeBoolean(PLACEHOLDER_TAG, placeholder)
            .writeBoolean(SPARE_KEPT_TAG, spareKept)
            .writeBoolean(RETAINED_TAG, retained)
            .writeBoolean(FRAGMENT_TAG, fragment)
            .writeBoolean(STATUS_TAG, status);
    return (excessCode == 0 ? fields : fields.writeVarint(EXCESS_TAG, excessCode)).toByteArray();
  }

  public Age getAge(DeviceClock clock) {
    return Age.fromExcessCode(stampMicros - getStatedCreationMicros(), excessCode)
        .add(clock.getAgeSince(stampMicros));
  }

  /**
   * Returns false if the copy was added since the start or fence, and its body has not been read.
   */
  public boolean mayHaveLeft() {
    return mayHaveLeft;
  }

  void markRead() {
    mayHaveLeft = true;
  }

  void markUnread() {
    mayHaveLeft = false;
  }

  /** Ages the copy by the outages that peers have proved. */
  void applyProvenOutages(DeviceClock clock) {
    clock.observeStamp(stampMicros);
    int seconds = (int) Math.min(Integer.MAX_VALUE, clock.getProvenOutageSeconds(stampMicros));
    if (seconds > provenSeconds) {
      createdMicros -= (seconds - provenSeconds) * Micros.SECOND;
      priorityStartMicros -= (seconds - provenSeconds) * Micros.SECOND;
      provenSeconds = seconds;
    }
  }

  private long getStatedCreationMicros() {
    return createdMicros + provenSeconds * Micros.SECOND;
  }

  public static int limitTokenCount(long tokenCount) {
    return (int) Math.min(MAX_TOKENS, tokenCount);
  }

  public long getMessageId() {
    return messageId;
  }

  public ReceiptHash getHash() {
    return new ReceiptHash(messageId, hashSuffix);
  }

  public StreamId getStream() {
    return new StreamId(sender, senderIncarnation, destination, destinationIncarnation);
  }

  public long getSequence() {
    return sequence;
  }

  /** Returns the latest time at which the note can have been saved. */
  public long getCreatedMicros() {
    return createdMicros;
  }

  /** Returns when the copy's age was stated. For an own copy, that is when its note was saved. */
  public long getStampMicros() {
    return stampMicros;
  }

  @Override
  public long getExpiryMicros() {
    return createdMicros + lifetimeSeconds * Micros.SECOND;
  }

  /** Returns when the copy ends if its facility has issued a first receipt but no second. */
  public long getGraceEndMicros() {
    return getExpiryMicros() + GracePeriod.computeMicros(lifetimeSeconds * Micros.SECOND);
  }

  /**
   * Returns whether the expiry of this own copy is reported, and it stays until {@link
   * #getGraceEndMicros} in case its facility loses the note.
   */
  public boolean isRetained() {
    return retained;
  }

  void markRetained() {
    retained = true;
  }

  /** Returns whether this is a status or an attachment's part: in no stream, and never urgent. */
  public boolean isFragment() {
    return fragment;
  }

  /** Returns whether this is the status of a note, which travels as a routine note does. */
  @Override
  public boolean isStatus() {
    return status;
  }

  public boolean isAttachment() {
    return fragment && !status;
  }

  /**
   * Returns whether the sender chose this carrier, so that the router may not move its last token.
   */
  public boolean isPinned() {
    return pinned;
  }

  void markPinned() {
    pinned = true;
  }

  /** Returns whether this own copy has spent a token on a note file. */
  public boolean isExported() {
    return exported;
  }

  void markExported() {
    exported = true;
  }

  /** Returns whether this own copy only fills the position of a cancelled note. */
  public boolean isPlaceholder() {
    return placeholder;
  }

  void markPlaceholder() {
    placeholder = true;
  }

  /** Returns whether the latest fence left this own copy a spare token. */
  boolean isSpareKept() {
    return spareKept;
  }

  void setSpareKept(boolean spareKept) {
    this.spareKept = spareKept;
  }

  public boolean wasSentUrgent() {
    return sentUrgent;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public int getSender() {
    return sender;
  }

  @Override
  public int getDestination() {
    return destination;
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

  /** Returns the peer that caused the latest change, or -1 if this device did. */
  public int getSourceIndex() {
    return sourceIndex;
  }

  /** Returns whether a later note or a repair request set the copy's urgency. */
  public boolean hasInheritedUrgency() {
    return urgent != sentUrgent || priorityStartMicros != createdMicros;
  }

  /** Returns whether the peer with the bit {@code mask} is known to need no body. Not stored. */
  public boolean hasPeerBit(long mask) {
    return (peerBits & mask) != 0;
  }

  public void setPeerBit(long mask, boolean held) {
    peerBits = held ? peerBits | mask : peerBits & ~mask;
  }

  /** Returns false if the copy is already in the {@link ChangeQueue}. */
  boolean markQueued(int peerIndex) {
    boolean added = !queued;
    queued = true;
    sourceIndex = peerIndex;
    return added;
  }

  void markDrained() {
    queued = false;
  }

  void setTokenCount(int tokenCount) {
    this.tokenCount = tokenCount;
  }

  void markUrgent(long startMicros) {
    urgent = true;
    priorityStartMicros = Math.max(priorityStartMicros, startMicros);
  }
}
