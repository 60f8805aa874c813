package org.vikela.core.discovery.clock;

/**
 * Which of two peers has the later sample of the slot time outside an isolated village.
 *
 * @param ownAgeMicros the age of this device's sample, over which its phase error accumulated
 */
public record ClockAuthority(Source source, long ownAgeMicros) {
  /** Neither clock is the reference, so the two are averaged. */
  public static final ClockAuthority NONE = new ClockAuthority(Source.NEITHER, 0);

  /** The device whose slot time the other copies. */
  public enum Source {
    SELF,
    PEER,
    NEITHER
  }
}
