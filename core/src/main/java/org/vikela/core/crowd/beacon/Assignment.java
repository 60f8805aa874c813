package org.vikela.core.crowd.beacon;

import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * One use of the channel.
 *
 * @param offsetSeconds its start, counted from the start of the round's transfers
 * @param target the segment index of a {@code SEGMENT}, or the receiver of a {@code UNICAST}
 */
public record Assignment(Kind kind, int offsetSeconds, int sender, int titleTag, int target) {
  private static final int MAX_OFFSET_SECONDS = (int) (CrowdHeader.ROUND_MICROS / Micros.SECOND);
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** What is sent. The order is part of the wire format. */
  public enum Kind {
    /** A broadcast of the receipts that the sender has not heard anyone broadcast. */
    RECEIPTS,
    /** A broadcast of one segment of a title. */
    SEGMENT,
    /** A session in which the receiver downloads all that it lacks of a title. */
    UNICAST
  }

  public static Assignment read(ByteReader reader) {
    return new Assignment(
        KINDS.get(reader.readBounded(KINDS.size() - 1)),
        reader.readBounded(MAX_OFFSET_SECONDS),
        reader.readBounded(Member.MAX_VERSION),
        (int) reader.readFixed(TitleTags.BYTES),
        reader.readBounded(Member.MAX_VERSION));
  }

  /** Returns the sender and, for a {@code UNICAST}, the receiver. */
  public List<Integer> listParticipants() {
    return kind == Kind.UNICAST ? List.of(sender, target) : List.of(sender);
  }

  public Assignment withOffset(int seconds) {
    return new Assignment(kind, Math.min(MAX_OFFSET_SECONDS, seconds), sender, titleTag, target);
  }

  public ByteWriter write(ByteWriter writer) {
    writer.writeVarint(kind.ordinal()).writeVarint(offsetSeconds).writeVarint(sender);
    return writer.writeFixed(titleTag, TitleTags.BYTES).writeVarint(target);
  }
}
