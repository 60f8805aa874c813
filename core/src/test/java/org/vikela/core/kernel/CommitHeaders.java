package org.vikela.core.kernel;

import java.util.Objects;
import org.vikela.core.platform.WriteBatch;

/** Gives a checker access to the header of a commit. */
public final class CommitHeaders {
  private CommitHeaders() {}

  /** Returns the epoch in which a device committed {@code batch}. */
  public static long readEpoch(WriteBatch batch) {
    return batch.writes().stream()
        .filter(write -> write.table().equals(CommitHeader.TABLE))
        .map(write -> CommitHeader.decode(Objects.requireNonNull(write.value())).epoch())
        .findFirst()
        .orElseThrow();
  }
}
