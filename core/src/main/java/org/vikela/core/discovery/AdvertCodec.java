package org.vikela.core.discovery;

import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.GroupCipher;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.Standing;
import org.vikela.core.platform.Entropy;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The 24 bytes that a device advertises: a format byte, then its roster index, hints and random
 * bytes, sealed under the group key. Without the key, two adverts of a device cannot be linked.
 *
 * <pre>
 * format (1) | AES block: index (3), hints (7), random (6) | programme tag (2) | generation tag (5)
 * </pre>
 *
 * <p>A handset that knows it is retired or replaced sets the highest bit of its index, and has its
 * generation as its hints. Only a device that knows of its revocation then dials it, to lock it,
 * one that knows that headquarters has undone its withdrawal, or any device if it has the notes of
 * a facility.
 */
public final class AdvertCodec {
  static final int ADVERT_BYTES = 24;
  private static final int HINT_BYTES = 7;

  /** The index in an advert that is sealed under a newer group key than the listener has. */
  static final int UNKNOWN_INDEX = -1;

  private static final byte[] FORMAT = {1};
  private static final int INDEX_BYTES = 3;
  private static final int WITHDRAWN_FLAG = 1 << 23;

  /** In the hints of a withdrawn handset that knows of its revocation, above any generation. */
  private static final long REVOKED_FLAG = 1L << 32;

  private static final int RANDOM_BYTES = GroupCipher.BLOCK_BYTES - INDEX_BYTES - HINT_BYTES;
  private static final GroupCipher.TagSizes TAG_SIZES = new GroupCipher.TagSizes(2, 5);

  /**
   * The content of an advert. It may be a replay: only a session proves who is there.
   *
   * @param memberIndex the sender's roster index, or {@link #UNKNOWN_INDEX}
   * @param hints {@link #HINT_BYTES} bytes in the low bits; 0 if the index is unknown
   * @param member the sender, or null if it is unknown, revoked or has the listener's own index
   * @param rosterDiffers whether the two devices disagree on an enrolment or a withdrawal, which a
   *     link settles whatever the hints say; always true if {@code member} is null
   */
  record Content(int memberIndex, long hints, @Nullable Member member, boolean rosterDiffers) {}

  private final Membership membership;
  private final Entropy entropy;
  private BiPredicate<Integer, Long> recoveryFilter = (index, generation) -> false;

  public AdvertCodec(Membership membership, Entropy entropy) {
    this.membership = membership;
    this.entropy = entropy;
  }

  void setRecoveryFilter(BiPredicate<Integer, Long> filter) {
    recoveryFilter = filter;
  }

  /** Returns this device's advert with the low 56 bits of {@code hints}; each result differs. */
  public byte[] sealAdvert(long hints) {
    GroupCipher cipher = membership.getGroupCipher();
    Member self = membership.getSelf();
    boolean withdrawn = membership.isWithdrawn();
    byte[] block =
        new ByteWriter(GroupCipher.BLOCK_BYTES)
            .writeFixed(self.index() | (withdrawn ? WITHDRAWN_FLAG : 0), INDEX_BYTES)
            .writeFixed(withdrawn ? getWithdrawnHints(self) : hints, HINT_BYTES)
            .writeRaw(entropy.nextBytes(RANDOM_BYTES))
            .toByteArray();
    return new ByteWriter(ADVERT_BYTES)
        .writeRaw(FORMAT)
        .writeRaw(cipher.sealBlock(cipher.getGeneration(), block, FORMAT, TAG_SIZES))
        .toByteArray();
  }

  private long getWithdrawnHints(Member self) {
    boolean isRevoked =
        membership.getStanding(self.index(), self.getFirstIncarnation()) == Standing.REVOKED;
    return self.generation() | (isRevoked ? REVOKED_FLAG : 0);
  }

  /**
   * Returns the content of {@code payload}, or null unless it is an advert of this programme that
   * may need a link.
   */
  @Nullable Content openAdvert(byte[] payload) {
    if (payload.length != ADVERT_BYTES || payload[0] != FORMAT[0]) {
      return null;
    }
    GroupCipher cipher = membership.getGroupCipher();
    byte[] sealed = Arrays.copyOfRange(payload, FORMAT.length, ADVERT_BYTES);
    int generation = cipher.findGeneration(sealed, FORMAT, TAG_SIZES);
    if (generation == GroupCipher.FOREIGN) {
      return null;
    } else if (generation == GroupCipher.NEWER_GENERATION) {
      return new Content(UNKNOWN_INDEX, 0, null, true);
    }
    ByteReader block = cipher.decryptBlock(generation, sealed);
    int index = (int) block.readFixed(INDEX_BYTES);
    long hints = block.readFixed(HINT_BYTES);
    if ((index & WITHDRAWN_FLAG) != 0) {
      int ownerIndex = index - WITHDRAWN_FLAG;
      Roster roster = membership.getRoster();
      return membership.isReinstated(ownerIndex, hints & ~REVOKED_FLAG)
              || ((hints & REVOKED_FLAG) == 0
                  && (roster.getStanding(ownerIndex, hints) == Standing.REVOKED
                      || roster.hasMove(ownerIndex)
                      || recoveryFilter.test(ownerIndex, hints)))
          ? new Content(ownerIndex, 0, null, true)
          : null;
    }
    Member member = membership.findMember(index);
    return member == null || !member.isActiveDevice() || index == membership.getSelf().index()
        ? new Content(index, hints, null, true)
        : new Content(index, hints, member, generation != cipher.getGeneration());
  }
}
