package org.vikela.core.message.outbox;

import java.util.function.LongFunction;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.attachment.SentAttachments;

/** Decides whether an urgent note needs escalation by other means. */
public final class OverdueRule {
  /** What a sender knows of the status of an urgent note. */
  public enum Knowledge {
    /** It has no receipt, or one from a release that sends no status. */
    NONE,
    UNSEEN,
    STATED
  }

  private final Kernel kernel;
  private final SentAttachments attachments;
  private LongFunction<Knowledge> knowledgeReader = index -> Knowledge.NONE;

  OverdueRule(Kernel kernel, SentAttachments attachments) {
    this.kernel = kernel;
    this.attachments = attachments;
  }

  /** {@code reader} takes an outbox index. */
  public void setKnowledgeReader(LongFunction<Knowledge> reader) {
    knowledgeReader = reader;
  }

  /** A status proves the arrival too, and can overtake the receipt. */
  boolean isOverdue(SentNote note, Age age) {
    if (note.header().priority() != Priority.URGENT
        || note.submission().erased()
        || note.state() == OutboxState.CANCELLED
        || note.marks().retractionId() != null) {
      return false;
    }
    boolean late =
        age.estimateMicros()
            >= kernel.getPolicies().getValue(OutboxLog.OVERDUE_SECONDS) * Micros.SECOND;
    if (!late && (note.state() == OutboxState.SAVED || note.state() == OutboxState.DELIVERED)) {
      return false;
    }
    boolean arrived =
        note.state() == OutboxState.DELIVERED
            || knowledgeReader.apply(note.index()) == Knowledge.STATED;
    return !arrived || (late && isUnfinished(note.index(), note.getMessageId()));
  }

  /**
   * Returns whether the urgent note {@code index}, which has arrived, lacks answers or a status.
   */
  boolean isUnfinished(long index, long messageId) {
    return attachments.hasUnconfirmedAnswers(messageId)
        || knowledgeReader.apply(index) == Knowledge.UNSEEN;
  }
}
