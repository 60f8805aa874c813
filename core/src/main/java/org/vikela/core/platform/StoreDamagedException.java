package org.vikela.core.platform;

/**
 * A read or commit found damage, and returned or applied nothing. Before its next operation the
 * store repairs itself, and replaces each row that it cannot repair by a {@link StoreDamage}.
 */
public final class StoreDamagedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public StoreDamagedException(String message) {
    super(message);
  }
}
