package org.vikela.core.testing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;

/** Wi-Fi groups, with the times of the default radio. */
public final class TestGroups {
  private static final RadioProfile.Wifi WIFI = Objects.requireNonNull(RadioProfile.ANDROID.wifi());

  /** A device's part in a group, from its command until it leaves. */
  private static final class Participation {
    /** Null for an owner. */
    private final @Nullable TestLink link;

    private boolean established;

    Participation(@Nullable TestLink link) {
      this.link = link;
    }
  }

  private final EventQueue queue;
  private final Map<TestDevice, Participation> participations = new LinkedHashMap<>();

  TestGroups(EventQueue queue) {
    this.queue = queue;
  }

  /** Returns how many devices have their Wi-Fi on. */
  public int getMemberCount() {
    return participations.size();
  }

  public long getWifiLinkCount() {
    return participations.values().stream()
        .filter(part -> part.link != null && part.established)
        .count();
  }

  void createGroup(TestDevice owner) {
    startParticipation(
        owner,
        new Participation(null),
        WIFI.createMicros(),
        part -> {
          part.established = true;
          owner.deliverEvent(new RadioEvent.GroupCreated());
        });
  }

  void joinGroup(TestDevice client, TestLink link) {
    Participation owned = participations.get(link.getOtherEnd(client));
    boolean created = owned != null && owned.link == null && owned.established;
    startParticipation(
        client,
        new Participation(link),
        WIFI.joinMicros(),
        part -> {
          part.established =
              created && Objects.equals(owned, participations.get(link.getOtherEnd(client)));
          if (part.established) {
            link.setBearer(Bearer.WIFI);
          } else {
            participations.remove(client);
            link.reportBearer(client);
          }
        });
  }

  void leaveGroup(TestDevice device) {
    Participation left = participations.remove(device);
    if (left != null && left.link != null && left.established) {
      left.link.setBearer(Bearer.BASE);
    }
    for (TestDevice client : List.copyOf(participations.keySet())) {
      Participation part = participations.get(client);
      if (part != null && part.established && part.link != null && part.link.hasEnd(device)) {
        leaveGroup(client);
      }
    }
  }

  private void startParticipation(
      TestDevice device, Participation part, long delayMicros, Consumer<Participation> completion) {
    leaveGroup(device);
    participations.put(device, part);
    queue.scheduleAfter(
        delayMicros,
        () -> {
          if (part.equals(participations.get(device))) {
            completion.accept(part);
          }
        });
  }
}
