package org.vikela.core.file.transfer;

import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.content.Piece;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteWriter;

/** The file records of one session, and the energy and heap that they may spend. */
final class FileChannel {
  private final Session session;
  private final LongSupplier maxBatchBytes;
  private final ToDoubleFunction<EnergyUse> spareJoules;

  FileChannel(
      Session session, ToDoubleFunction<EnergyUse> spareJoules, LongSupplier maxBatchBytes) {
    this.maxBatchBytes = maxBatchBytes;
    this.session = session;
    this.spareJoules = spareJoules;
  }

  /** Returns the nominal size of a batch of content. */
  int getBatchBytes() {
    return (int) Math.min(session.getBatchBytes(), maxBatchBytes.getAsLong());
  }

  Session getSession() {
    return session;
  }

  /** Returns whether this end may send or receive content for {@code use} now. */
  boolean allowsContent(EnergyUse use) {
    return spareJoules.applyAsDouble(use) > 0 && session.getPlan().byteBudget().allowsTitle(0);
  }

  void sendControl(ByteWriter record) {
    session.send(Channel.FILE, record);
  }

  void sendPiece(Piece piece) {
    session.sendWithBody(
        Channel.FILE,
        piece.writeHeader(RecordType.PIECE.createRecord()),
        piece.data(),
        piece.end() - piece.start());
  }
}
