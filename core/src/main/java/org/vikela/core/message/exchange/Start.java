package org.vikela.core.message.exchange;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The first record of each direction.
 *
 * @param knownIncarnation the receiver's highest incarnation that the sender can prove to others
 * @param largeBuffer whether the sender holds so many copies that offers need whole ids
 * @param directOnly whether neither end should offer the other notes to carry
 * @param paths the sender's encoded {@link LivePaths}
 * @param releasesLink whether the sender sends {@link MessageType#RELEASE}, so that the receiver
 *     may leave the link free for its urgent notes
 * @param epoch on a metered link, a number that changes whenever the sender loses its heap; else 0
 * @param answersRanges whether the sender answers {@link MessageType#RANGES}
 */
record Start(
    long knownIncarnation,
    boolean largeBuffer,
    boolean directOnly,
    byte[] paths,
    boolean releasesLink,
    int epoch,
    boolean answersRanges) {
  private static final int INCARNATION_TAG = 1;
  private static final int LARGE_BUFFER_TAG = 2;
  private static final int PATHS_TAG = 3;
  private static final int DIRECT_ONLY_TAG = 4;
  private static final int RELEASES_LINK_TAG = 5;
  private static final int EPOCH_TAG = 6;
  private static final int ANSWERS_RANGES_TAG = 7;

  static Start read(ByteReader reader) {
    FieldReader fields = new FieldReader(reader);
    return new Start(
        fields.getVarint(INCARNATION_TAG),
        fields.getBoolean(LARGE_BUFFER_TAG),
        fields.getBoolean(DIRECT_ONLY_TAG),
        fields.getBytes(PATHS_TAG),
        fields.getBoolean(RELEASES_LINK_TAG),
        (int) fields.getVarint(EPOCH_TAG, 0),
        fields.getBoolean(ANSWERS_RANGES_TAG));
  }

  ByteWriter encode() {
    ByteWriter message = MessageType.START.createMessage();
    FieldWriter fields =
        new FieldWriter(message)
            .writeVarint(INCARNATION_TAG, knownIncarnation)
            .writeBoolean(LARGE_BUFFER_TAG, largeBuffer)
            .writeBytes(PATHS_TAG, paths)
            .writeBoolean(DIRECT_ONLY_TAG, directOnly)
            .writeBoolean(RELEASES_LINK_TAG, releasesLink)
            .writeBoolean(ANSWERS_RANGES_TAG, answersRanges);
    if (epoch != 0) {
      fields.writeVarint(EPOCH_TAG, epoch);
    }
    return message;
  }
}
