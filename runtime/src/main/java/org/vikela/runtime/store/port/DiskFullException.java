package org.vikela.runtime.store.port;

import java.io.IOException;

/** A write failed for lack of space. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1L;

  public DiskFullException(Exception cause) {
    super("the disk is full", cause);
  }
}
