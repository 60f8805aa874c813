package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.FileDescriptor;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.catalog.VillageSet;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.storage.ContentReader;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.file.storage.Upload;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Scope;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;

/** Publishes uploaded titles. A title and its whole copy appear in one commit. */
public final class Publisher {
  private final Kernel kernel;
  private final Membership membership;
  private final Catalog catalog;
  private final Copies copies;
  private final ContentReader reader;
  private final CacheSpace space;
  private final CatalogEditor editor;
  private final Uploads uploads;
  private final int ownIndex;

  /** A title, and the name under which it was just published. */
  public record Publication(Title title, String name) {}

  Publisher(
      Kernel kernel,
      Membership membership,
      Catalog catalog,
      Copies copies,
      ContentReader reader,
      CacheSpace space,
      CatalogEditor editor) {
    this.editor = editor;
    this.kernel = kernel;
    this.membership = membership;
    this.catalog = catalog;
    this.copies = copies;
    this.reader = reader;
    this.space = space;
    uploads = new Uploads(kernel, copies);
    ownIndex = membership.getSelf().index();
  }

  public long beginUpload(PublishOptions options) {
    editor.validatePublication(options);
    requireSpace(options.sizeBytes());
    return uploads.openUpload(options);
  }

  public void appendBytes(long uploadId, byte[] bytes) {
    Upload upload = uploads.resumeUpload(uploadId);
    if (upload.getUploadedBytes() + bytes.length > upload.getMaxContentBytes()) {
      throw new RequestRejectedException(
          Reason.TOO_LARGE, "the content is longer than " + upload.getMaxContentBytes() + " bytes");
    }
    long requiredBytes = upload.getRequiredBytes(bytes.length);
    requireSpace(requiredBytes);
    space.allocateUploadBytes(requiredBytes);
    upload.appendBytes(bytes);
    uploads.spillIdleBuffers();
  }

  public Publication finishUpload(long uploadId, long extensionMicros) {
    Upload upload = uploads.resumeUpload(uploadId);
    PublishOptions options = upload.getOptions();
    Arguments.validateUploadedLength(upload);
    Title known = catalog.findTitle(upload.getId().word0());
    requireUnusedContentKey(upload.getId(), options);
    Scope scope = editor.selectScope(upload.getId(), options);
    if (known != null && !options.reinstate()) {
      requireNotRetracted(known, scope);
    }
    FileDescriptor descriptor = upload.finishContent();
    if (known != null && !known.getDescriptor().hasSameContent(descriptor)) {
      throw new RequestRejectedException(
          Reason.CONFLICT,
          "the catalog lists sha256 " + known.getId() + " with another size or manifest");
    }
    // Publishing a title again never shortens the lifetime that was confirmed before.
    Listing previous = known == null ? null : known.findListing(ownIndex, options.name());
    long ttlMicros =
        Math.max(
            PublishOptions.extendTtl(options.ttlMicros(), extensionMicros),
            getRemainingMicros(previous));
    Listing longest = known == null ? null : findLongestListing(known);
    kernel
        .getTransaction()
        .audit(
            new FileEvent.Published(
                descriptor.id(),
                descriptor.sizeBytes(),
                Math.max(ttlMicros, getRemainingMicros(longest))));
    Map<FileId, VillageSet> assignments = editor.planAssignments(scope, descriptor.id(), options);
    Title title = editor.listTitle(scope, descriptor, options, ttlMicros);
    uploads.removeUpload(uploadId);
    Copy copy = copies.getOrCreateCopy(title);
    if (copy.isWhole() && reader.verifyChunks(copy)) {
      upload.discardContent();
    } else {
      upload.convertToCopy(title);
    }
    editor.replacePredecessors(scope, title.getId(), options, assignments);
    if (options.reinstate()) {
      catalog.getConfirmation().recordReinstatement(title);
    }
    return new Publication(title, options.name());
  }

  public void abortUpload(long uploadId) {
    Upload upload = uploads.removeUpload(uploadId);
    if (upload != null) {
      upload.discardContent();
    }
  }

  /**
   * Lists this device's whole {@code title} again if concurrent replacements have ended every
   * version. One publisher of the cycle does so, as if her replacement had been the last.
   */
  void breakReplacementCycle(Title title) {
    for (Listing listing : listOwnListings(title)) {
      if (listing.state() == FileState.REPLACED
          && catalog.getVersions().isFirstInCycle(listing)
          && copies.isWhole(title)
          && !title.isListingMissing()
          && catalog.findWithdrawal(title) == null
          && editor.hasPublishingRight()
          && kernel.hasSpareSpace()) {
        kernel
            .getTransaction()
            .audit(
                new FileEvent.Published(
                    title.getId(), title.getSizeBytes(), catalog.getRemainingMicros(listing)));
        catalog.getSigner().relabelListing(listing, listing.labels());
      }
    }
  }

  /**
   * Returns the old name under which release 0.4.0 served {@code title}, which ends with the
   * upgrade unless it is signed again. That release clears a copy's published flag when its title
   * ends.
   */
  @Nullable Listing findRevivedListing(Title title) {
    Copy copy = copies.findCopy(title);
    Listing revived = title.findRevivedListing(ownIndex, kernel.getClock().getAgeMicros());
    return revived != null
            && copy != null
            && copy.isWhole()
            && copy.isPublished()
            && catalog.isPublishedLast(revived)
            && editor.hasPublishingRight()
        ? revived
        : null;
  }

  /** The app checks the key before its upload, and another may have finished since. */
  private void requireUnusedContentKey(FileId id, PublishOptions options) {
    for (Title title : options.contentKey().isEmpty() ? List.<Title>of() : catalog.getTitles()) {
      for (Listing listing : title.getListings()) {
        if (!title.getId().equals(id)
            && listing.labels().contentKey().equals(options.contentKey())) {
          throw new RequestRejectedException(
              Reason.INVALID,
              "other content was published as '"
                  + listing.name()
                  + "' with the id and version of '"
                  + options.name()
                  + "'; give it a new version");
        }
      }
    }
  }

  /** Refuses ended content, except a return to a version that this handset replaced itself. */
  private void requireNotRetracted(Title title, Scope scope) {
    List<Listing> visible = new ArrayList<>(title.getListings());
    visible.removeIf(listing -> !listing.getScope().coversScope(scope));
    for (Listing stated : visible) {
      Listing listing = title.getEffectiveListing(stated);
      if (visible.stream().noneMatch(Listing::isLive)
          && listing.isRetracted()
          && (listing.isWithdrawn() || !catalog.isOwnLog(listing.signer()))) {
        Member publisher =
            Objects.requireNonNull(membership.findMember(listing.signer().publisherIndex()));
        throw new RequestRejectedException(
            Reason.CONFLICT,
            String.format(
                "this content was %s as '%s' by device '%s'%s; to publish it again, use"
                    + " 'vikela publish --reinstate' or set reinstate in the API",
                listing.replacedBy() == null ? "withdrawn" : "replaced",
                listing.name(),
                publisher.enrolment().deviceId(),
                listing.reason().isEmpty() ? "" : " (" + listing.reason() + ")"));
      }
    }
  }

  private List<Listing> listOwnListings(Title title) {
    List<Listing> listings = new ArrayList<>(title.getListings());
    listings.removeIf(listing -> listing.getPublisherIndex() != ownIndex);
    return listings;
  }

  private @Nullable Listing findLongestListing(Title title) {
    return listOwnListings(title).stream()
        .max(Comparator.comparingLong(this::getRemainingMicros))
        .orElse(null);
  }

  private long getRemainingMicros(@Nullable Listing listing) {
    return listing != null && listing.isLive() ? catalog.getRemainingMicros(listing) : 0;
  }

  private void requireSpace(long requiredBytes) {
    long shortfallBytes = space.getUploadShortfall(requiredBytes);
    if (requiredBytes > 0 && shortfallBytes > 0) {
      throw new RequestRejectedException(
          Reason.NO_SPACE,
          String.format(
              Locale.ROOT,
              "the file needs %d more bytes and %d are available: the rest of cache_bytes (%d)"
                  + " holds files that may not be evicted, or the flash is reserved for notes",
              requiredBytes,
              Math.max(0, requiredBytes - shortfallBytes),
              kernel.getSettings().cacheBytes()));
    }
  }
}
