package org.vikela.core.message.exchange;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;

/** Tells one peer of newer incarnations, at most once for each. */
final class AnnouncementSender {
  private final Session session;
  private final Incarnations incarnations;
  private final Map<Integer, Long> announcedByDevice = new HashMap<>();

  AnnouncementSender(Session session, Incarnations incarnations) {
    this.session = session;
    this.incarnations = incarnations;
  }

  void sendAnnouncement(int deviceIndex, long peerKnownIncarnation) {
    Announcement announcement = incarnations.findAnnouncement(deviceIndex);
    if (announcement != null
        && announcement.incarnation() > peerKnownIncarnation
        && announcement.incarnation() > announcedByDevice.getOrDefault(deviceIndex, 0L)) {
      announcedByDevice.put(deviceIndex, announcement.incarnation());
      session.send(
          Channel.MESSAGE,
          announcement
              .write(MessageType.ANNOUNCEMENT.createMessage())
              .writeVarint(incarnations.getFenceAgeSeconds(deviceIndex)));
    }
  }
}
