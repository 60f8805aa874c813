package org.vikela.core.message.exchange;

import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.relay.Reply;

/**
 * Whether the taker of one direction expects an urgent body next, and so leaves the link free. The
 * giver records the same answers and bodies, and ends an expectation that it will not meet with
 * {@link MessageType#RELEASE}.
 */
final class UrgentExpectation {
  private long acceptedCount;
  private boolean urgentInPage;
  private boolean urgentExpected;
  private boolean lastBodyUrgent;
  private long urgentPageCount;
  private long urgentBytes;

  void recordAnswer(TrafficClass trafficClass, Reply reply) {
    if (reply.isAcceptance() && reply.tokenCount() == 0) {
      acceptedCount++;
      urgentInPage |= trafficClass == TrafficClass.URGENT;
    }
  }

  void recordPageEnd() {
    urgentExpected |= urgentInPage;
    urgentPageCount += urgentInPage ? 1 : 0;
    urgentInPage = false;
  }

  /** A body that is not {@code urgent} ends the expectation only if it follows an urgent one. */
  void recordBody(boolean urgent, int sizeBytes) {
    acceptedCount = Math.max(0, acceptedCount - 1);
    urgentExpected = acceptedCount > 0 && (urgent || (urgentExpected && !lastBodyUrgent));
    lastBodyUrgent = urgent;
    urgentBytes += urgent ? sizeBytes : 0;
  }

  void onReleased() {
    acceptedCount = 0;
    urgentExpected = false;
  }

  boolean expectsBody() {
    return urgentExpected;
  }

  /** As {@link #expectsBody}, for the giver, whose last body may have crossed an answer. */
  boolean mayExpectBody() {
    return urgentExpected || (lastBodyUrgent && acceptedCount > 0);
  }

  boolean isLastBodyUrgent() {
    return lastBodyUrgent;
  }

  /**
   * Counts the pages with an accepted urgent note, and the urgent bodies in units of the largest
   * note, which is the most that one batch of other work costs.
   */
  long countUnits() {
    return urgentPageCount + urgentBytes / NoteRequest.MAX_BODY_BYTES;
  }
}
