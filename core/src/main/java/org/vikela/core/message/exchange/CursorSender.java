package org.vikela.core.message.exchange;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.cursor.CursorCache;
import org.vikela.core.message.cursor.CursorPublisher;
import org.vikela.core.message.cursor.CursorReport;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;

/**
 * Sends the peer a cursor report only where it is known to save transfers: this device's own after
 * the peer has brought notes for it, and another's in answer to an offer that it covers.
 */
final class CursorSender {
  private final Membership membership;
  private final CursorCache cache;
  private final CursorPublisher publisher;
  private final Session session;
  private final Set<CursorReport> relayedReports = new HashSet<>();
  private final Set<Integer> unreportedVillages = new TreeSet<>();

  CursorSender(
      Session session, Membership membership, CursorCache cache, CursorPublisher publisher) {
    this.membership = membership;
    this.cache = cache;
    this.publisher = publisher;
    this.session = session;
  }

  /** Sends the report that covers {@code idPrefix}, once, and returns whether there is one. */
  boolean sendCoveringReport(int idPrefix) {
    CursorReport report = cache.findReport(idPrefix);
    if (report != null && relayedReports.add(report)) {
      sendReport(report);
    }
    return report != null;
  }

  /** Records that the peer carries notes from the village of {@code sender} to this device. */
  void onNoteBrought(int sender) {
    Member member = membership.findMember(sender);
    // The peer of a persistent session gets each receipt itself, and passes on no report.
    if (member != null && !session.getPlan().isPersistent()) {
      unreportedVillages.add(member.villageIndex());
    }
  }

  void sendOwnReports() {
    for (int village : unreportedVillages) {
      CursorReport report = publisher.createReport(village);
      if (report != null) {
        sendReport(report);
      }
    }
    unreportedVillages.clear();
  }

  private void sendReport(CursorReport report) {
    session.send(Channel.MESSAGE, report.write(MessageType.CURSORS.createMessage()));
  }
}
