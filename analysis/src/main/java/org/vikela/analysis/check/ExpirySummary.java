package org.vikela.analysis.check;

import java.util.List;

/** One machine's input to {@link ReducedExpiryCheck}. Times are rounded up to minutes. */
public record ExpirySummary(List<Deadline> deadlines, List<Holders> holders) {
  /**
   * When the copies of a local sender's note must be gone, if no other holder has an outage.
   *
   * @param carrierExtraMinutes a carrier's deadline minus {@code senderMinutes}
   * @param recipientExtraMinutes the same for {@code recipients}, who may hold the note back
   */
  public record Deadline(
      long sealedId,
      int sender,
      List<Integer> recipients,
      long senderMinutes,
      long carrierExtraMinutes,
      long recipientExtraMinutes) {
    long getMinutes(int holder) {
      if (recipients.contains(holder)) {
        return senderMinutes + recipientExtraMinutes;
      }
      return holder == sender ? senderMinutes : senderMinutes + carrierExtraMinutes;
    }
  }

  /**
   * The local holders of a note.
   *
   * @param outageMinutes the time that those other than its sender lost while they held it
   * @param finalHolders those that have it at the end of the run
   */
  public record Holders(long sealedId, long outageMinutes, List<Integer> finalHolders) {}
}
