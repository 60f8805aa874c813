package org.vikela.core.message;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.OutboxSummary;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Measures the outbox's backlog and the delay of its receipts. */
final class OutboxMeter {
  private static final Table TABLE = new Table(63, "receipt_delay");
  private static final byte[] KEY = {0};

  /** The inverse of the latest receipt's weight in the moving average. */
  private static final int SMOOTHING_COUNT = 8;

  private final Kernel kernel;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final OutboxLog log;
  private final FailedUrgentNotes failures;

  OutboxMeter(
      Kernel kernel,
      Membership membership,
      CopyBuffer buffer,
      OutboxLog log,
      SentCorrections corrections) {
    this.kernel = kernel;
    this.membership = membership;
    this.buffer = buffer;
    this.log = log;
    failures = new FailedUrgentNotes(kernel.getTransaction(), log, corrections);
    log.addStateListener(this::recordOutcome);
  }

  OutboxSummary summarizeOutbox(int unseenCount) {
    List<Copy> pending = buffer.listCopies(this::isPending);
    return new OutboxSummary(
        pending.size(),
        (int) pending.stream().filter(Copy::wasSentUrgent).count(),
        pending.stream()
            .mapToLong(copy -> copy.getAge(kernel.getClock()).estimateMicros())
            .max()
            .orElse(0),
        failures.countUnresolved(),
        readDelayMicros(),
        unseenCount);
  }

  /** The copy of a note to a facility stays after its first receipt. */
  private boolean isPending(Copy copy) {
    if (!buffer.isOwn(copy) || copy.isFragment() || copy.isPlaceholder()) {
      return false;
    } else if (membership.findFacility(copy.getDestination()) == null) {
      return true;
    }
    OutboxEntry entry = log.findEntry(copy.getMessageId());
    return entry != null && entry.state() == OutboxState.SAVED;
  }

  private void recordOutcome(long messageId, OutboxState state) {
    OutboxEntry entry = state == OutboxState.DELIVERED ? log.findEntry(messageId) : null;
    if (entry != null) {
      long delayMicros = entry.age().minimumMicros();
      long meanMicros = Objects.requireNonNullElse(readDelayMicros(), delayMicros);
      meanMicros += (delayMicros - meanMicros) / SMOOTHING_COUNT;
      kernel
          .getTransaction()
          .put(TABLE, KEY, new ByteWriter().writeVarint(meanMicros).toByteArray());
    }
  }

  private @Nullable Long readDelayMicros() {
    byte[] row = kernel.getTransaction().get(TABLE, KEY);
    return row == null ? null : new ByteReader(row).readVarint();
  }
}
