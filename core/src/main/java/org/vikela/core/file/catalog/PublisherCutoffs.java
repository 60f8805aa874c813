package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.WithdrawalTimes.Cutoff;

/**
 * When a publisher's handset lost its right. A revocation of the device also ends its replaced
 * handsets, and may take effect before their replacement does.
 */
final class PublisherCutoffs {
  private PublisherCutoffs() {}

  /** Returns the earliest cutoff of the handset that had {@code incarnation}, if it has one. */
  static @Nullable Cutoff findEarliestCutoff(Membership membership, int index, long incarnation) {
    Cutoff earliest = null;
    for (long candidate : listIncarnations(membership, index, incarnation)) {
      Cutoff cutoff = membership.findCutoff(index, candidate);
      if (cutoff != null
          && (earliest == null
              || cutoff.age().estimateMicros() > earliest.age().estimateMicros())) {
        earliest = cutoff;
      }
    }
    return earliest;
  }

  /** Returns a withdrawal of the signer of {@code log} that may precede {@code releaseTime}. */
  static @Nullable RosterEntry findPrecedingWithdrawal(
      Membership membership, LogId log, ReleaseTime releaseTime) {
    int index = log.publisherIndex();
    for (long candidate : listIncarnations(membership, index, log.incarnation())) {
      Cutoff cutoff = membership.findCutoff(index, candidate);
      if (cutoff != null && releaseTime.mayBeAfter(cutoff)) {
        return Objects.requireNonNull(
            membership.getRoster().findFirstWithdrawal(index, Member.getGenerationOf(candidate)));
      }
    }
    return null;
  }

  /** Returns {@code incarnation}, and the first of each later handset that is revoked. */
  private static List<Long> listIncarnations(Membership membership, int index, long incarnation) {
    List<Long> incarnations = new ArrayList<>();
    incarnations.add(incarnation);
    Member latest = membership.findMember(index);
    for (int generation = latest == null ? 0 : latest.generation();
        generation > Member.getGenerationOf(incarnation);
        generation--) {
      Member handset = membership.findHandset(index, Member.getFirstIncarnationOf(generation));
      if (handset != null && handset.revoked()) {
        incarnations.add(handset.getFirstIncarnation());
      }
    }
    return incarnations;
  }
}
