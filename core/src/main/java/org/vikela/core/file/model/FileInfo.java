package org.vikela.core.file.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A title, under one of its names, as an app sees it.
 *
 * @param listing null while the state is {@link FileState#UNKNOWN}
 * @param receivedBytes the nominal bytes that are stored here
 * @param custody whether other devices rely on this copy
 * @param kept whether the app has exempted the title from eviction
 * @param unconfirmed whether the catalog comes from an old or damaged disk and has not been
 *     compared with a peer's since, or has forgotten this title's withdrawal, so that the title may
 *     have ended
 * @param obstacle null if nothing on this device prevents the fetch of a live title
 */
public record FileInfo(
    FileId id,
    FileState state,
    @Nullable Listing listing,
    long receivedBytes,
    boolean custody,
    boolean kept,
    boolean unconfirmed,
    RequestState requestState,
    @Nullable FetchObstacle obstacle) {
  /**
   * What the catalog states.
   *
   * @param publisher the publisher's device id
   * @param sizeBytes the nominal size
   * @param contentBytes the length of the content that can be read; {@code sizeBytes} on a handset
   * @param replacedBy the next version, if the state is {@code OUTDATED} or {@code REPLACED}
   * @param concurrentIds other content that is live under the same name
   * @param publishedLast whether this device published it after those of {@code concurrentIds} that
   *     it published; false if {@code concurrentIds} is empty
   * @param course empty if there is none
   * @param language empty if there is none
   * @param assigned whether {@code assignedTo} includes this device
   * @param withdrawal null unless this name, or its latest version, was withdrawn
   * @param contentKey as in {@link PublishOptions}; empty if there is none
   * @param overriddenNames the names under which this content had been replaced when it was
   *     published under this one
   */
  public record Listing(
      String name,
      String publisher,
      long sizeBytes,
      long contentBytes,
      @Nullable FileId replacedBy,
      List<FileId> concurrentIds,
      boolean publishedLast,
      String course,
      String language,
      Audience assignedTo,
      boolean assigned,
      @Nullable Withdrawal withdrawal,
      String contentKey,
      List<String> overriddenNames,
      TitleScope scope) {}

  /**
   * The id of the device that withdrew a title, and its {@code reason}, which may be empty.
   *
   * @param laterVersionOnly whether it concerns a later version, and so marks no submission of this
   *     one
   */
  public record Withdrawal(String publisher, String reason, boolean laterVersionOnly) {}
}
