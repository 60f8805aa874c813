package org.vikela.core.message.exchange;

import java.util.HashSet;
import java.util.Set;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;

/** Tells one peer of newer incarnations, at most once for each device. */
final class AnnouncementSender {
  private final Session session;
  private final Incarnations incarnations;
  private final Set<Integer> announcedDevices = new HashSet<>();

  AnnouncementSender(Session session, Incarnations incarnations) {
    this.session = session;
    this.incarnations = incarnations;
  }

  void sendAnnouncement(int deviceIndex, long peerKnownIncarnation) {
    Announcement announcement = incarnations.findAnnouncement(deviceIndex);
    if (announcement != null
        && announcement.incarnation() > peerKnownIncarnation
        && announcedDevices.add(deviceIndex)) {
      session.send(
          Channel.MESSAGE,
          announcement
              .write(MessageType.ANNOUNCEMENT.createMessage())
              .writeVarint(incarnations.getFenceAgeSeconds(deviceIndex)));
    }
  }
}
