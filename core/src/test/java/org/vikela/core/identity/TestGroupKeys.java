package org.vikela.core.identity;

import org.vikela.core.testing.TestProgram;

/** Gives tests of other packages the group keys that only the programme can derive. */
public final class TestGroupKeys {
  private static final int GENERATION_COUNT = 100;

  private TestGroupKeys() {}

  /** Returns a cipher with every generation that a test can reach. */
  public static GroupCipher createCipher(TestProgram program) {
    PrivateKeys keys = program.getProgramKeys();
    return new GroupCipher(keys.getPublicKeys(), GroupKey.sign(GENERATION_COUNT, 0, keys));
  }
}
