package org.vikela.core.file.local;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Upload;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;

/** The uploads in progress. Idle ones take no heap, so they cannot block others. */
final class Uploads {
  private static final int MAX_OPEN_COUNT = 4_096;

  /** The most recently used uploads each keep a chunk on the heap. */
  private static final int MAX_BUFFERED_COUNT = 4;

  private final Kernel kernel;
  private final Copies copies;
  private final Map<Long, Upload> uploads = new HashMap<>();
  private final Deque<Upload> buffered = new ArrayDeque<>();

  Uploads(Kernel kernel, Copies copies) {
    this.kernel = kernel;
    this.copies = copies;
  }

  long openUpload(PublishOptions options) {
    if (uploads.size() >= MAX_OPEN_COUNT) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.UNAVAILABLE,
          MAX_OPEN_COUNT + " uploads are in progress; retry when one has ended");
    }
    // A random id keeps one from before a restart from naming a later upload.
    long uploadId = kernel.getRandom().nextLong(Long.MAX_VALUE);
    uploads.put(uploadId, new Upload(kernel, copies, options));
    return uploadId;
  }

  /** Returns the upload with its buffer on the heap. */
  Upload resumeUpload(long uploadId) {
    Upload upload = uploads.get(uploadId);
    if (upload == null || !upload.restoreBuffer()) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.UNAVAILABLE,
          "the upload was interrupted; publish the file again");
    }
    buffered.remove(upload);
    buffered.addLast(upload);
    return upload;
  }

  /** Moves the buffers of the least recently used uploads to flash. */
  void spillIdleBuffers() {
    while (buffered.size() > MAX_BUFFERED_COUNT) {
      buffered.removeFirst().spillBuffer();
    }
  }

  @Nullable Upload removeUpload(long uploadId) {
    Upload upload = uploads.remove(uploadId);
    buffered.remove(upload);
    return upload;
  }
}
