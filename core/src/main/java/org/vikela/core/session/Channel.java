package org.vikela.core.session;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.LinkClass;

/**
 * The features that share a session, in the order in which they open. A released code keeps its
 * meaning for good. A channel needs a new version only for a change that cannot be skipped: its
 * records must tolerate unknown codes and trailing fields.
 */
public enum Channel {
  WITNESS(1, new VersionRange(1, 1)),
  ROSTER(2, new VersionRange(1, 1)),
  UPLINK(8, new VersionRange(1, 1)),
  ROUTING(3, new VersionRange(1, 1)),
  MESSAGE(4, new VersionRange(1, 1)),
  DISCOVERY(5, new VersionRange(1, 1)),
  BEARER(6, new VersionRange(1, 1)),
  FLEET(16, new VersionRange(1, 1)),
  ATTACHMENT(12, new VersionRange(1, 1)),
  FILE(7, new VersionRange(1, 1)),
  ALERT(21, new VersionRange(1, 1));

  private static final Map<Long, VersionRange> LOCAL_VERSIONS = listVersionsByCode(UPLINK, ALERT);
  private static final Map<Long, VersionRange> METERED_VERSIONS =
      listVersionsByCode(DISCOVERY, BEARER, ALERT);
  private static final Map<Long, VersionRange> NARROWBAND_VERSIONS =
      listVersionsByCode(
          EnumSet.complementOf(EnumSet.of(WITNESS, ROSTER, ROUTING, MESSAGE, ALERT))
              .toArray(new Channel[0]));

  /** The priority of bulk data: the opening order, except that a roster backlog follows notes. */
  static final List<Channel> BULK_ORDER = listBulkOrder();

  private final long code;

  @SuppressWarnings("ImmutableEnumChecker")
  private final VersionRange versions;

  Channel(long code, VersionRange versions) {
    this.code = code;
    this.versions = versions;
  }

  long getCode() {
    return code;
  }

  VersionRange getVersions() {
    return versions;
  }

  /** Returns the version range of each channel code that opens on a link of {@code linkClass}. */
  static Map<Long, VersionRange> getVersionsByCode(LinkClass linkClass) {
    return switch (linkClass) {
      case LOCAL -> LOCAL_VERSIONS;
      case METERED -> METERED_VERSIONS;
      case NARROWBAND -> NARROWBAND_VERSIONS;
    };
  }

  static @Nullable Channel findByCode(long code) {
    for (Channel channel : BULK_ORDER) {
      if (channel.code == code) {
        return channel;
      }
    }
    return null;
  }

  private static Map<Long, VersionRange> listVersionsByCode(Channel... omitted) {
    Map<Long, VersionRange> ranges = new TreeMap<>();
    for (Channel channel : values()) {
      ranges.put(channel.code, channel.versions);
    }
    for (Channel channel : omitted) {
      ranges.remove(channel.code);
    }
    return Collections.unmodifiableMap(ranges);
  }

  private static List<Channel> listBulkOrder() {
    List<Channel> channels = new ArrayList<>(Arrays.asList(values()));
    channels.remove(ROSTER);
    channels.add(channels.indexOf(MESSAGE) + 1, ROSTER);
    return Collections.unmodifiableList(channels);
  }
}
