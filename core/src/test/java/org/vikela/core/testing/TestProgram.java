package org.vikela.core.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.wire.ByteWriter;

/** A programme whose keys follow from a seed. */
public final class TestProgram {
  private final PrivateKeys programKeys;
  private final List<PrivateKeys> deviceKeys = new ArrayList<>();
  private final Roster roster;

  /** Enrols {@code enrolments} with their list positions as indexes. */
  public TestProgram(long seed, List<Enrolment> enrolments) {
    this(seed, enrolments, index -> false);
  }

  /** The entries at the indexes that {@code readsCompressedNotes} accepts state that. */
  TestProgram(long seed, List<Enrolment> enrolments, IntPredicate readsCompressedNotes) {
    programKeys =
        new PrivateKeys(Hashes.computeSha256(new ByteWriter().writeLong(seed).toByteArray()));
    ProgramAuthority authority = new ProgramAuthority(programKeys);
    for (Enrolment enrolment : enrolments) {
      PrivateKeys keys = new PrivateKeys(programKeys.deriveSecret("device " + deviceKeys.size()));
      authority.enroll(
          enrolment,
          keys.getPublicKeys()
              .withReadsCompressedNotes(readsCompressedNotes.test(deviceKeys.size())));
      deviceKeys.add(keys);
    }
    roster = authority.getRoster();
  }

  public PrivateKeys getProgramKeys() {
    return programKeys;
  }

  public Identity getIdentity(int index) {
    return new Identity(roster, index, deviceKeys.get(index));
  }

  /** Returns an authority that continues the roster. */
  public ProgramAuthority createAuthority() {
    return new ProgramAuthority(programKeys, roster).useConsecutiveIndexes();
  }
}
