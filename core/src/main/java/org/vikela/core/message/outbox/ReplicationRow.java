package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.vikela.core.message.note.Holder;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * What the receipts of one note have stated. A personal note has a row only for its erasure.
 *
 * @param claims a set, which only grows
 * @param erasedByRetention whether the note was erased, and no person has deleted it
 */
@SuppressWarnings("EnumOrdinal") // The ordinals are stored.
public record ReplicationRow(Level level, List<Claim> claims, boolean erasedByRetention) {
  static final ReplicationRow EMPTY = new ReplicationRow(Level.AWAITED, List.of(), false);

  private static final int CLAIM_TAG = 1;
  private static final int ERASED_BY_RETENTION_TAG = 2;

  /** The state of the text's second receipt. */
  public enum Level {
    AWAITED,
    CONFIRMED,
    SINGLE_MEMBER
  }

  /** What a holder has had. */
  public enum Part {
    TEXT,
    /** At least one fragment of an attachment. */
    FRAGMENT,
    /** The text and every attachment, by a sole receipt. */
    WHOLE,
    /** The text, by a receipt that names no holder, and so counts for any member. */
    PRESUMED_TEXT,
    /** One whole attachment, by its second receipt. */
    ATTACHMENT
  }

  /** States that {@code holder} has had {@code part}; an attachment has a {@code position}. */
  public record Claim(Part part, Holder holder, int position) {
    public Claim(Part part, Holder holder) {
      this(part, holder, 0);
    }
  }

  static ReplicationRow decode(byte[] row) {
    ByteReader reader = new ByteReader(row);
    Level level = Level.values()[reader.readBounded(Level.values().length - 1)];
    FieldReader fields = new FieldReader(reader);
    List<Claim> claims = new ArrayList<>();
    for (byte[] encoded : fields.listBytes(CLAIM_TAG)) {
      ByteReader claim = new ByteReader(encoded);
      Part part = Part.values()[claim.readBounded(Part.values().length - 1)];
      Holder disk = Holder.readDisk(claim);
      claims.add(
          claim.hasRemaining()
              ? new Claim(part, disk.readMembership(claim), claim.readBounded(Integer.MAX_VALUE))
              : new Claim(part, disk));
    }
    return new ReplicationRow(level, claims, fields.getBoolean(ERASED_BY_RETENTION_TAG));
  }

  public byte[] encode() {
    FieldWriter fields = new FieldWriter(new ByteWriter().writeVarint(level.ordinal()));
    for (Claim claim : claims) {
      ByteWriter encoded = new ByteWriter().writeVarint(claim.part.ordinal());
      if (claim.holder.joinedGeneration() > 0 || claim.position > 0) {
        claim.holder.write(encoded).writeVarint(claim.position);
      } else {
        claim.holder.writeDisk(encoded);
      }
      fields.writeBytes(CLAIM_TAG, encoded.toByteArray());
    }
    return fields.writeBoolean(ERASED_BY_RETENTION_TAG, erasedByRetention).toByteArray();
  }

  List<Holder> listHolders(Part part) {
    return claims.stream()
        .filter(claim -> claim.part == part)
        .map(Claim::holder)
        .collect(Collectors.toList());
  }

  Set<Integer> listAttachmentPositions() {
    return claims.stream()
        .filter(claim -> claim.part == Part.ATTACHMENT)
        .map(Claim::position)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the disks that have had the whole attachment at {@code position}. */
  List<Holder> listAttachmentHolders(int position) {
    return claims.stream()
        .filter(
            claim ->
                claim.part == Part.WHOLE
                    || (claim.part == Part.ATTACHMENT && claim.position == position))
        .map(Claim::holder)
        .collect(Collectors.toList());
  }

  ReplicationRow withLevel(Level nextLevel) {
    return new ReplicationRow(nextLevel, claims, erasedByRetention);
  }

  ReplicationRow withClaim(Claim claim) {
    List<Claim> merged = new ArrayList<>(claims);
    merged.add(claim);
    return new ReplicationRow(level, merged, erasedByRetention);
  }
}
