package org.vikela.core.file.transfer;

import java.util.List;
import org.vikela.core.cache.CustodyEvidence.Custodian;
import org.vikela.core.file.catalog.TitleIndex;
import org.vikela.core.file.local.Custody;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Encodes a title's custodians: their count, then the roster index and age in hours of each. */
final class CustodianCodec {
  private CustodianCodec() {}

  static ByteWriter writeCustodians(ByteWriter writer, List<Custodian> custodians) {
    writer.writeByte(custodians.size());
    custodians.forEach(
        custodian -> writer.writeVarint(custodian.memberIndex()).writeByte(custodian.ageHours()));
    return writer;
  }

  /** Records the custodians for {@code slot}, unless that is {@link TitleIndex#ABSENT}. */
  static void readCustodians(ByteReader reader, int slot, Custody custody) {
    for (int remaining = reader.readByte(); remaining > 0; remaining--) {
      Custodian custodian =
          new Custodian(reader.readBounded(Member.MAX_VERSION), reader.readByte());
      if (slot != TitleIndex.ABSENT) {
        custody.recordCustodian(slot, custodian);
      }
    }
  }
}
