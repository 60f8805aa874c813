package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.Coverage;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.HeldPosition;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptedPosition;
import org.vikela.core.message.note.SequenceRanges;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The own notes that receipts have attributed to each member of {@code facility}. Later headers
 * state them, so that a member who lacks one fences herself
 * (journal/bugs/restored-member-without-witness-never-fences.md).
 */
record HeldPositions(Transaction transaction, Membership membership, int facility) {
  private static final int ROW_CODE = 4;

  /** Consecutive headers state further positions in turn. */
  private static final int MAX_COUNT_PER_HEADER = 2;

  private static final int MAX_UNVERIFIED_COUNT = 3;

  /**
   * What one disk has had.
   *
   * @param unverified notes before {@code latest} that no header which the disk has had states
   */
  private record Claim(Holder disk, ReceiptedPosition latest, List<ReceiptedPosition> unverified) {}

  /**
   * Records the first or second receipt of the note with {@code header}.
   *
   * @param statedReader returns the positions that the note's sealed header states
   * @param wasCovered whether an earlier receipt of the same holder has covered the note
   */
  void recordHolding(
      NoteHeader header,
      Holding holding,
      Supplier<List<HeldPosition>> statedReader,
      boolean wasCovered) {
    Map<Integer, Claim> claims = readClaims();
    ReceiptedPosition added = new ReceiptedPosition(header.getSource(), header.sequence());
    SequenceRanges covered = new SequenceRanges();
    Coverage.decodeAll(holding.coverage()).stream()
        .filter(coverage -> coverage.anchor() == null)
        .forEach(coverage -> coverage.addHeldSequences(header.sequence(), covered));
    for (Holder holder : Arrays.asList(holding.holder(), holding.colleague())) {
      if (holder == null) {
        continue;
      }
      Holder disk = new Holder(holder.deviceIndex(), holder.incarnation());
      boolean isIssuer = holder.equals(holding.holder());
      Claim known = claims.get(disk.deviceIndex());
      if (known == null || known.disk.incarnation() < disk.incarnation()) {
        claims.put(disk.deviceIndex(), new Claim(disk, added, List.of()));
      } else if (known.disk.equals(disk) && !known.latest.equals(added)) {
        boolean isLatest = added.getOrder().isAfter(known.latest.getOrder());
        List<ReceiptedPosition> open = new ArrayList<>(known.unverified);
        // The issuer is a witness of a colleague's disk.
        if (isIssuer && (isLatest || (!wasCovered && !open.contains(added)))) {
          open.add(isLatest ? known.latest : added);
        }
        // Coverage does not suffice: a restore can lose both notes, and only the later one return.
        open.removeIf(position -> statedReader.get().contains(new HeldPosition(disk, position)));
        // One that this receipt does not cover is the likelier loss.
        open.sort(
            Comparator.comparing(
                position ->
                    position.source().stream().equals(header.stream())
                        && covered.containsSequence(position.sequence())));
        claims.put(
            disk.deviceIndex(),
            new Claim(
                disk,
                isLatest ? added : known.latest,
                open.subList(0, Math.min(open.size(), MAX_UNVERIFIED_COUNT))));
      }
    }
    saveClaims(claims);
  }

  NoteHeader addToHeader(NoteHeader header) {
    List<HeldPosition> positions = new ArrayList<>();
    for (Claim claim : readClaims().values()) {
      claim.unverified.forEach(position -> positions.add(new HeldPosition(claim.disk, position)));
      positions.add(new HeldPosition(claim.disk, claim.latest));
    }
    NoteHeader result = header;
    for (int offset = 0; offset < Math.min(MAX_COUNT_PER_HEADER, positions.size()); offset++) {
      long index = (header.sequence() * MAX_COUNT_PER_HEADER + offset) % positions.size();
      result = positions.get((int) index).addToHeader(result);
    }
    return result;
  }

  private Map<Integer, Claim> readClaims() {
    Map<Integer, Claim> claims = new TreeMap<>();
    byte[] row = transaction.get(MessageTables.FACILITY_OUTBOUND, encodeKey());
    for (ByteReader reader = new ByteReader(row == null ? new byte[0] : row);
        reader.hasRemaining(); ) {
      Holder disk = Holder.readDisk(reader);
      ReceiptedPosition latest = readPosition(reader);
      Claim claim = new Claim(disk, latest, new ArrayList<>());
      for (int count = reader.readByte(); count > 0; count--) {
        claim.unverified.add(readPosition(reader));
      }
      if (isOtherMember(disk)) {
        claims.put(disk.deviceIndex(), claim);
      }
    }
    return claims;
  }

  private void saveClaims(Map<Integer, Claim> claims) {
    ByteWriter row = new ByteWriter();
    for (Claim claim : claims.values()) {
      if (isOtherMember(claim.disk)) {
        writePosition(claim.disk.writeDisk(row), claim.latest);
        row.writeByte(claim.unverified.size());
        claim.unverified.forEach(position -> writePosition(row, position));
      }
    }
    byte[] encoded = row.toByteArray();
    if (encoded.length > 0
        && !Arrays.equals(encoded, transaction.get(MessageTables.FACILITY_OUTBOUND, encodeKey()))) {
      transaction.put(MessageTables.FACILITY_OUTBOUND, encodeKey(), encoded);
    }
  }

  private boolean isOtherMember(Holder disk) {
    return disk.deviceIndex() != membership.getSelf().index()
        && membership.isRecipient(disk.deviceIndex(), facility);
  }

  private static ReceiptedPosition readPosition(ByteReader reader) {
    return new ReceiptedPosition(
        new EpochStream(StreamId.read(reader), reader.readVarint()), reader.readVarint());
  }

  private static void writePosition(ByteWriter writer, ReceiptedPosition position) {
    position.source().stream().write(writer).writeVarint(position.source().epoch());
    writer.writeVarint(position.sequence());
  }

  private byte[] encodeKey() {
    return FacilityProofs.encodeKey(facility, ROW_CODE);
  }
}
