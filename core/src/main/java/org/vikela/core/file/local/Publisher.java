package org.vikela.core.file.local;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.FileDescriptor;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.file.storage.Upload;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;

/** Publishes, replaces and withdraws titles. A title and its whole copy appear in one commit. */
public final class Publisher {
  /** Each upload keeps a chunk on the heap. */
  static final int MAX_OPEN_UPLOADS = 4;

  private static final int UPLOAD_COUNTER_BITS = 20;

  private final FileStore store;
  private final Kernel kernel;
  private final CacheSpace space;
  private final Map<Long, Upload> uploads = new HashMap<>();
  private int uploadCount;

  Publisher(FileStore store, CacheSpace space) {
    this.store = store;
    this.space = space;
    kernel = store.kernel();
  }

  public long beginUpload(PublishOptions options) {
    requirePublishingRight();
    Arguments.validateOptions(options);
    if (options.replaces() != null) {
      getOwnTitle(options.replaces());
    }
    if (uploads.size() >= MAX_OPEN_UPLOADS) {
      throw new RequestRejectedException(
          Reason.UNAVAILABLE,
          MAX_OPEN_UPLOADS + " uploads are in progress; retry when one has ended");
    }
    requireSpace(options.sizeBytes());
    // The commit number keeps an id from before a restart from naming a later upload.
    long uploadId = (kernel.getCommitNumber() << UPLOAD_COUNTER_BITS) + uploadCount++;
    uploads.put(uploadId, new Upload(kernel, store.copies(), options));
    return uploadId;
  }

  public void appendBytes(long uploadId, byte[] bytes) {
    Upload upload = getUpload(uploadId);
    if (upload.getUploadedBytes() + bytes.length > upload.getMaxContentBytes()) {
      throw new RequestRejectedException(
          Reason.TOO_LARGE, "the content is longer than " + upload.getMaxContentBytes() + " bytes");
    }
    long requiredBytes = upload.getRequiredBytes(bytes.length);
    requireSpace(requiredBytes);
    space.allocateUploadBytes(requiredBytes);
    upload.appendBytes(bytes);
  }

  public FileId finishUpload(long uploadId) {
    Upload upload = getUpload(uploadId);
    Arguments.validateUploadedLength(upload);
    FileDescriptor descriptor = upload.finishContent();
    Title known = store.catalog().findTitle(descriptor.id().word0());
    if (known != null && !known.getDescriptor().hasSameContent(descriptor)) {
      throw new RequestRejectedException(
          Reason.CONFLICT,
          "the catalog lists sha256 " + known.getId() + " with another size or manifest");
    }
    long ttlMicros = Math.max(upload.getOptions().ttlMicros(), getRemainingMicros(known));
    store.catalog().publishTitle(descriptor, ttlMicros);
    kernel
        .getTransaction()
        .audit(new FileEvent.Published(descriptor.id(), descriptor.sizeBytes(), ttlMicros));
    uploads.remove(uploadId);
    keepContent(upload, descriptor.id());
    FileId replacedId = upload.getOptions().replaces();
    if (replacedId != null && !replacedId.equals(descriptor.id())) {
      store.catalog().withdrawTitle(getOwnTitle(replacedId), descriptor.id());
    }
    return descriptor.id();
  }

  public void abortUpload(long uploadId) {
    Upload upload = uploads.remove(uploadId);
    if (upload != null) {
      upload.discardContent();
    }
  }

  /** Ends this device's listing of {@code id}; does nothing if that has ended already. */
  public void withdrawTitle(FileId id) {
    requirePublishingRight();
    Title title = getOwnTitle(id);
    if (store.findOwnLiveListing(title) != null) {
      store.catalog().withdrawTitle(title, null);
    }
  }

  private void keepContent(Upload upload, FileId id) {
    Title title = getOwnTitle(id);
    if (store.copies().isWhole(title) && store.reader().verifyChunks(title)) {
      upload.discardContent();
    } else {
      upload.convertToCopy(title, id);
    }
    Copy copy = store.copies().markPublished(title);
    if (store.policy().usesCustody()
        || kernel.getPolicies().isEnabled(FileSettings.PINNED_PUBLISHER)) {
      store.copies().setPinned(copy, true);
    }
    store.knowledge().getDemand().recordReference(title.getSlot());
  }

  /** Publishing a title again never shortens the lifetime that was confirmed before. */
  private long getRemainingMicros(@Nullable Title title) {
    Title.Listing listing = title == null ? null : store.findOwnLiveListing(title);
    if (listing == null) {
      return 0;
    }
    return listing.expiryMicros() == PublishOptions.NO_EXPIRY
        ? PublishOptions.NO_EXPIRY
        : listing.expiryMicros() - kernel.getClock().getAgeMicros();
  }

  private Title getOwnTitle(FileId id) {
    Title title = store.catalog().findTitle(id);
    if (title == null) {
      throw Arguments.createNotFound(id);
    }
    if (title.findListing(store.getOwnIndex()) == null) {
      throw new RequestRejectedException(
          Reason.FORBIDDEN, "sha256 " + id + " was published by another device");
    }
    return title;
  }

  private Upload getUpload(long uploadId) {
    Upload upload = uploads.get(uploadId);
    if (upload == null) {
      throw new RequestRejectedException(
          Reason.UNAVAILABLE, "upload " + uploadId + " was interrupted; publish the file again");
    }
    return upload;
  }

  private void requirePublishingRight() {
    Member self = store.membership().getSelf();
    Member latest = Objects.requireNonNull(store.membership().findMember(self.index()));
    if (!latest.enrolment().publisher()
        || latest.revoked()
        || latest.generation() != self.generation()) {
      throw new RequestRejectedException(
          Reason.FORBIDDEN,
          "the roster does not grant device '"
              + self.enrolment().deviceId()
              + "' the right to publish");
    }
  }

  private void requireSpace(long requiredBytes) {
    long availableBytes = space.getAvailableBytes();
    if (requiredBytes > availableBytes) {
      throw new RequestRejectedException(
          Reason.NO_SPACE,
          String.format(
              Locale.ROOT,
              "the file needs %d more bytes and %d are available: the rest of cache_bytes (%d)"
                  + " holds files that may not be evicted, or the flash is reserved for notes",
              requiredBytes,
              availableBytes,
              kernel.getSettings().cacheBytes()));
    }
  }
}
