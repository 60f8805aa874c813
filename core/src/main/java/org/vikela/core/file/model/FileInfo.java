package org.vikela.core.file.model;

import org.jspecify.annotations.Nullable;

/**
 * A title as an app sees it.
 *
 * @param listing null while the state is {@link FileState#UNKNOWN}
 * @param receivedBytes the verified nominal bytes that are stored here
 * @param custody whether this device may not evict its copy
 */
public record FileInfo(
    FileId id,
    FileState state,
    @Nullable Listing listing,
    long receivedBytes,
    boolean custody,
    RequestState requestState) {
  /**
   * What the publisher signed.
   *
   * @param publisher the publisher's device id
   * @param sizeBytes the nominal size
   * @param contentBytes the length of the content that can be read; {@code sizeBytes} at scale 1
   * @param replacedBy the next version, if the state is {@link FileState#REPLACED}
   */
  public record Listing(
      String name,
      String publisher,
      long sizeBytes,
      long contentBytes,
      @Nullable FileId replacedBy) {}
}
