package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.outbox.ReplicationRow;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** Build 8622837a stores and sends a holder as an index and an incarnation, and nothing more. */
class HolderFormatTest {
  private static final Holder DISK = new Holder(7, 300);

  @Test
  void trailerHasTheDisksInTheFieldThatEarlierBuildsRead() {
    Holding holding = new Holding(new Holder(7, 300, 2), new Holder(8, 1, 3), new byte[] {0});
    byte[] trailer =
        Holding.writeTrailer(new ByteWriter(), List.of(holding, holding), item -> item)
            .toByteArray();

    ByteWriter expected = new ByteWriter();
    List.of(0, 7, 300, 1, 7, 300).forEach(expected::writeVarint);
    assertThat(new FieldReader(trailer).getBytes(1)).isEqualTo(expected.toByteArray());
    assertThat(readTrailer(trailer))
        .usingRecursiveComparison()
        .isEqualTo(List.of(holding, holding));
    assertThat(readTrailer(new FieldWriter().writeBytes(1, expected.toByteArray()).toByteArray()))
        .extracting(Holding::holder)
        .containsExactly(DISK, DISK);
  }

  @Test
  void claimOfAFirstMembershipHasOnlyItsDisk() {
    ReplicationRow.Claim claim = new ReplicationRow.Claim(ReplicationRow.Part.TEXT, DISK);
    byte[] encoded = new ByteWriter().writeVarint(0).writeVarint(7).writeVarint(300).toByteArray();

    assertThat(new ReplicationRow(ReplicationRow.Level.CONFIRMED, List.of(claim), false).encode())
        .isEqualTo(
            new FieldWriter(new ByteWriter().writeVarint(1)).writeBytes(1, encoded).toByteArray());
  }

  private static List<Holding> readTrailer(byte[] trailer) {
    Holding unnamed = new Holding(new Holder(0, 0));
    List<Holding> items = new ArrayList<>(List.of(unnamed, unnamed));
    Holding.readTrailer(new ByteReader(trailer), items, (item, holding) -> holding);
    return items;
  }
}
