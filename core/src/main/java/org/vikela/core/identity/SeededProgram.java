package org.vikela.core.identity;

import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteWriter;

/**
 * A programme whose keys all follow from a seed, so that every process of a run builds the same
 * one. For runs and tests only. Keys are derived on first use; thread-safe.
 */
public final class SeededProgram {
  private static final int PROGRAM_INDEX = -1;
  private static final int AGREEMENT_SLOT_COUNT = 1 << 14;

  private final AgreementCache agreements = new AgreementCache(AGREEMENT_SLOT_COUNT);
  private final long seed;
  private final PrivateKeys programKeys;
  private final Roster roster;

  /** Enrols {@code enrolments} with their list positions as indexes. */
  public SeededProgram(long seed, List<Enrolment> enrolments) {
    this.seed = seed;
    programKeys = deriveKeys(PROGRAM_INDEX);
    MemberLog log = new MemberLog();
    enrolments.forEach(log::enroll);
    roster =
        new Roster(
            programKeys.getPublicKeys(),
            log.getEntries(),
            new DerivedCredentials(log.getEntries()));
  }

  public Roster getRoster() {
    return roster;
  }

  public Identity getIdentity(int index) {
    return new Identity(roster, index, deriveKeys(index));
  }

  /** Returns an authority that continues the roster; derives and signs every entry. */
  public ProgramAuthority createAuthority() {
    return new ProgramAuthority(programKeys, roster);
  }

  private PrivateKeys deriveKeys(int index) {
    return new PrivateKeys(
        Hashes.computeSha256(new ByteWriter().writeLong(seed).writeInt(index).toByteArray()),
        agreements);
  }

  private final class DerivedCredentials implements Roster.Credentials {
    private final List<Member> members;
    private final AtomicReferenceArray<@Nullable PublicKeys> cache;

    DerivedCredentials(List<Member> members) {
      this.members = members;
      cache = new AtomicReferenceArray<>(members.size());
    }

    @Override
    public PublicKeys getKeys(int version) {
      PublicKeys keys = cache.get(version - 1);
      if (keys == null) {
        keys = deriveKeys(version - 1).getPublicKeys();
        cache.set(version - 1, keys);
      }
      return keys;
    }

    @Override
    public byte[] getSignature(int version) {
      return RosterEntry.sign(members.get(version - 1), getKeys(version), programKeys).signature();
    }
  }
}
