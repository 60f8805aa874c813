package org.vikela.core.file;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.LibraryStatus;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.session.Sessions;

/** The app's interface to files. A refused call throws {@link RequestRejectedException}. */
public final class FileLibrary {
  public static final List<String> POLICY_NAMES = List.of(Policies.OWN);
  public static final List<Parameter> PARAMETERS = List.of();
  public static final long DEFAULT_REQUEST_TTL_MICROS = 7 * Micros.DAY;

  public FileLibrary(
      Kernel kernel, Membership membership, Sessions sessions, Discovery discovery) {}

  /** Starts an upload and returns its id. A restart discards unfinished uploads. */
  public long beginPublish(PublishOptions options) {
    throw createRefusal();
  }

  /** Appends stored bytes; keep each call to a few megabytes. After a refusal, abort the upload. */
  public void appendPublish(long uploadId, byte[] bytes) {
    throw createRefusal();
  }

  /** Signs and saves the title. After a refusal, abort the upload. */
  public FileInfo finishPublish(long uploadId) {
    throw createRefusal();
  }

  /** Deletes what an upload has stored; does nothing for an unknown {@code uploadId}. */
  public void abortPublish(long uploadId) {}

  /** Ends this device's publication of a title. */
  public FileInfo withdrawFile(FileId id) {
    throw createRefusal();
  }

  /** Returns the catalog, and the titles that were requested by hash. */
  public List<FileInfo> listFiles() {
    return List.of();
  }

  public @Nullable FileInfo findFile(FileId id) {
    return null;
  }

  /** Opens a request, or extends the open one. The catalog entry may arrive later. */
  public FileInfo requestFile(FileId id, long ttlMicros) {
    throw createRefusal();
  }

  /** Cancels the open request, if there is one. */
  public FileInfo cancelRequest(FileId id) {
    throw createRefusal();
  }

  /**
   * Returns 1 to {@code maxLength} verified bytes from {@code offset}, up to the end of one chunk,
   * or no bytes at the end of the content. Refuses with {@code CONFLICT} until the file is whole.
   *
   * @return null if the chunk is corrupt; the file is then partial until it is repaired
   */
  public byte @Nullable [] readContent(FileId id, long offset, int maxLength) {
    throw createRefusal();
  }

  public LibraryStatus getStatus() {
    return new LibraryStatus(0, 0, 0, 0, 0, 0);
  }

  private static RequestRejectedException createRefusal() {
    return new RequestRejectedException(
        RequestRejectedException.Reason.NO_SPACE, "this device has no file store");
  }
}
