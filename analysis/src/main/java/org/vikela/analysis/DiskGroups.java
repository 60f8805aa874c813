package org.vikela.analysis;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.vikela.history.ReplayerDisk;

/** Groups the outputs that list a common {@link ReplayerDisk}, directly or through others. */
final class DiskGroups {
  private static final class Group {
    private final Set<ReplayerDisk> disks = new HashSet<>();
    private final BitSet replayers = new BitSet();
  }

  private final Map<ReplayerDisk, Group> groupsByDisk = new HashMap<>();
  private final Map<Path, ReplayerDisk> firstDiskByDirectory = new HashMap<>();

  DiskGroups(List<HostOutput> hosts) {
    for (HostOutput host : hosts) {
      Set<ReplayerDisk> disks = host.readDisks();
      disks.stream()
          .findFirst()
          .ifPresent(disk -> firstDiskByDirectory.put(host.directory(), disk));
      Group merged = new Group();
      merged.disks.addAll(disks);
      disks.stream()
          .map(groupsByDisk::get)
          .filter(Objects::nonNull)
          .distinct()
          .forEach(group -> merged.disks.addAll(group.disks));
      for (ReplayerDisk disk : merged.disks) {
        merged.replayers.set(disk.replayer());
        groupsByDisk.put(disk, merged);
      }
    }
  }

  /**
   * Returns whether the outputs are of different runs: in two groups that list the same replayer.
   * Parts of one run that share no contact are groups with no replayer in common.
   */
  boolean hasConflict(HostOutput first, HostOutput second) {
    Group firstGroup = groupsByDisk.get(firstDiskByDirectory.get(first.directory()));
    Group secondGroup = groupsByDisk.get(firstDiskByDirectory.get(second.directory()));
    return firstGroup != null
        && secondGroup != null
        && !firstGroup.equals(secondGroup)
        && firstGroup.replayers.intersects(secondGroup.replayers);
  }
}
