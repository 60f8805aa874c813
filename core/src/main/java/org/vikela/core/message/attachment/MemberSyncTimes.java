package org.vikela.core.message.attachment;

import java.util.List;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * When this member last copied all changes of each other member, which may repair a damaged note. A
 * key is the facility and that member as varints, and a row is the age clock in 8 bytes.
 */
record MemberSyncTimes(Kernel kernel, Membership membership) {
  private static final Table TABLE = new Table(51, "member_sync_time");

  /** Causes no commit. */
  void recordSync(int facility, int memberIndex) {
    byte[] row = new ByteWriter().writeLong(kernel.getClock().getAgeMicros()).toByteArray();
    kernel.getTransaction().writeDeferred(TABLE, encodeKey(facility, memberIndex), row);
  }

  /** Returns whether another member of {@code facility} had no sync in {@code windowMicros}. */
  boolean lacksSyncWithin(int facility, long windowMicros) {
    if (membership.findFacility(facility) == null) {
      return false;
    }
    int selfIndex = membership.getSelf().index();
    List<Integer> members = membership.listRecipients(facility);
    return members.contains(selfIndex)
        && members.stream()
            .anyMatch(index -> index != selfIndex && readAgeMicros(facility, index) > windowMicros);
  }

  private long readAgeMicros(int facility, int memberIndex) {
    byte[] row = kernel.getTransaction().get(TABLE, encodeKey(facility, memberIndex));
    return row == null
        ? Long.MAX_VALUE
        : kernel.getClock().getAgeSince(new ByteReader(row).readLong()).minimumMicros();
  }

  private static byte[] encodeKey(int facility, int memberIndex) {
    return new ByteWriter().writeVarint(facility).writeVarint(memberIndex).toByteArray();
  }
}
