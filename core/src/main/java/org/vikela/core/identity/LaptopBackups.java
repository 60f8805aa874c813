package org.vikela.core.identity;

import java.util.Arrays;
import java.util.Locale;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;

/**
 * One opaque backup for each laptop key that has pushed to this device, which holds that key's
 * encrypted invitations. No peer gets it. A laptop detects damage by decrypting, and replaces it.
 */
public record LaptopBackups(Kernel kernel, Roster roster) {
  /** About 200,000 invitations. */
  public static final int MAX_BYTES = 6 << 20;

  /** By the key's id and the chunk's index. */
  private static final Table TABLE = new Table(1011, "laptop_backup");

  private static final int CHUNK_BYTES = 1 << 15;

  /** This chunk has the device's incarnation at the latest write. */
  private static final int INCARNATION_INDEX = 255;

  /** Returns false if the device was restored or reset since the backup was written. */
  public boolean isCurrent(long keyId) {
    return Arrays.equals(
        kernel.getTransaction().get(TABLE, encodeKey(keyId, INCARNATION_INDEX)),
        encodeIncarnation());
  }

  /** Returns no bytes if there is none. */
  public byte[] readBackup(long keyId) {
    ByteWriter backup = new ByteWriter();
    for (int index = 0; ; index++) {
      byte[] chunk = kernel.getTransaction().get(TABLE, encodeKey(keyId, index));
      if (chunk == null) {
        return backup.toByteArray();
      }
      backup.writeRaw(chunk);
    }
  }

  /** Replaces the backup, unless its digest is no longer {@code expectedDigest}. */
  public void replaceBackup(long keyId, String expectedDigest, byte[] backup) {
    if (keyId != roster.getProgramKeys().getId()
        && roster.getDelegations().findDelegation(keyId) == null) {
      throw new RequestRejectedException(Reason.INVALID, "key_id is of no laptop in the roster");
    } else if (backup.length > MAX_BYTES) {
      throw new RequestRejectedException(
          Reason.INVALID, "data has " + backup.length + " bytes; the limit is " + MAX_BYTES);
    } else if (!computeDigest(readBackup(keyId)).equals(expectedDigest)) {
      throw new RequestRejectedException(
          Reason.CONFLICT, "another laptop has changed the invitations; get them again");
    }
    kernel.getTransaction().put(TABLE, encodeKey(keyId, INCARNATION_INDEX), encodeIncarnation());
    for (int index = 0; index < MAX_BYTES / CHUNK_BYTES; index++) {
      byte[] key = encodeKey(keyId, index);
      int start = index * CHUNK_BYTES;
      if (start < backup.length) {
        int end = Math.min(backup.length, start + CHUNK_BYTES);
        kernel.getTransaction().put(TABLE, key, Arrays.copyOfRange(backup, start, end));
      } else if (kernel.getTransaction().get(TABLE, key) != null) {
        kernel.getTransaction().delete(TABLE, key);
      }
    }
  }

  public static String computeDigest(byte[] backup) {
    return String.format(Locale.ROOT, "%016x", Hashes.computeId(backup));
  }

  private byte[] encodeIncarnation() {
    return new ByteWriter().writeVarint(kernel.getIncarnation()).toByteArray();
  }

  private static byte[] encodeKey(long keyId, int index) {
    return new ByteWriter().writeLong(keyId).writeByte(index).toByteArray();
  }
}
