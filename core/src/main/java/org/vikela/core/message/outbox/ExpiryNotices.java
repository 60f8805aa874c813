package org.vikela.core.message.outbox;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Placeholder;
import org.vikela.core.message.note.PlaceholderFields;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.SendOrder;

/**
 * States that notes have expired sooner than a sealed successor says, as after a proven outage. The
 * notice is a placeholder with no token, which accompanies the successors
 * (journal/bugs/urgent-note-waits-for-proved-expiry.md).
 */
final class ExpiryNotices {
  /** A bound is rounded up, and its origin is rounded down. */
  private static final long ROUNDING_SECONDS = 2;

  private final Kernel kernel;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final FacilityOutbox facilities;
  private final NoteCipher cipher;

  ExpiryNotices(
      Kernel kernel,
      Membership membership,
      CopyBuffer buffer,
      FacilityOutbox facilities,
      NoteCipher cipher) {
    this.kernel = kernel;
    this.membership = membership;
    this.buffer = buffer;
    this.facilities = facilities;
    this.cipher = cipher;
  }

  /** Seals at most one notice for each destination of the own copies in {@code expired}. */
  void announceExpiries(List<Copy> expired) {
    Set<Integer> destinations = new TreeSet<>();
    for (Copy copy : expired) {
      if (!copy.isFragment()
          && !copy.isPlaceholder()
          && !destinations.contains(copy.getDestination())
          && isAwaitedBySuccessor(copy)) {
        destinations.add(copy.getDestination());
      }
    }
    destinations.forEach(this::sealNotice);
  }

  private boolean isAwaitedBySuccessor(Copy expired) {
    List<Copy> copies = buffer.getOwnCopies(expired.getDestination());
    int index = Math.abs(Collections.binarySearch(copies, expired, Copy.SEND_ORDER) + 1);
    while (index < copies.size() && copies.get(index).isRetained()) {
      index++;
    }
    if (index == copies.size()) {
      return false;
    }
    Copy successor = copies.get(index);
    long ageSeconds = successor.getAge(kernel.getClock()).minimumMicros() / Micros.SECOND;
    return buffer.readHeader(successor).listPredecessors().stream()
        .anyMatch(
            range ->
                range.source().stream().equals(expired.getStream())
                    && range.firstSequence() <= expired.getSequence()
                    && range.expiries().getExpirySeconds(expired.getSequence())
                        > ageSeconds + ROUNDING_SECONDS);
  }

  private void sealNotice(int destinationIndex) {
    OutboundStream stream = OutboundStream.load(kernel.getTransaction(), destinationIndex);
    CancelledRanges finished =
        stream.listFinished(
            facilities.findReceipted(destinationIndex),
            buffer.getOwnCopies(destinationIndex).stream()
                .filter(copy -> !copy.isRetained())
                .map(copy -> SendOrder.of(copy.getStream(), copy.getSequence()))
                .collect(Collectors.toCollection(TreeSet::new)));
    if (finished.ranges().isEmpty()) {
      return;
    }
    NoteHeader header = stream.createNoticeHeader();
    long incarnation = header.stream().senderIncarnation();
    Member destination =
        membership.findHandset(destinationIndex, header.stream().destinationIncarnation());
    if (destination != null
        && Member.getGenerationOf(incarnation) == membership.getSelf().generation()) {
      SealedNote notice =
          new PlaceholderFields(0, finished).sealPlaceholder(cipher, header, destination);
      buffer
          .getPlaceholders()
          .addPlaceholder(new Placeholder(notice, stream.getNextSequence(incarnation) - 1));
    }
  }
}
