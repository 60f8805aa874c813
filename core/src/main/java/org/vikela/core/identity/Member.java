package org.vikela.core.identity;

/**
 * One entry of the roster's log, without its keys. The latest entry for an index is in force.
 *
 * @param version the entry's position in the log, from 1
 * @param index the device's number in frames and stored rows, from 0; it survives replacement
 * @param villageIndex the village's number, from 0, in order of first enrolment
 * @param generation how often the handset has been replaced
 */
public record Member(
    int version,
    int index,
    int villageIndex,
    int generation,
    boolean revoked,
    Enrolment enrolment) {
  /** The limit on roster versions, and so on device and village indexes. */
  public static final int MAX_VERSION = 1 << 22;

  /** The limit on replacements of one device, which keeps an incarnation exact as a JSON number. */
  static final int MAX_GENERATION = 4_095;

  private static final int COMMIT_NUMBER_BITS = 40;

  /** Returns the incarnation of this handset until it fences itself. */
  public long getFirstIncarnation() {
    return ((long) generation << COMMIT_NUMBER_BITS) + 1;
  }

  /** Returns the generation of the handset that had {@code incarnation}. */
  public static long getGenerationOf(long incarnation) {
    return incarnation >>> COMMIT_NUMBER_BITS;
  }
}
