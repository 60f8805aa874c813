package org.vikela.core.platform;

/**
 * Random bytes: a secure source on a handset, and one seeded anew for each boot in a simulation.
 */
@FunctionalInterface
public interface Entropy {
  void fill(byte[] bytes);

  default byte[] nextBytes(int length) {
    byte[] bytes = new byte[length];
    fill(bytes);
    return bytes;
  }
}
