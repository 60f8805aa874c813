package org.vikela.core.file.local;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.BlockTree;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.LibraryStatus;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.RequestRejectedException;

/** Answers an app's questions about titles and reads their content. */
public final class LibraryView {
  private final FileStore store;
  private final Requests requests;

  public LibraryView(LocalFiles files) {
    store = files.getStore();
    requests = files.getRequests();
  }

  public List<FileInfo> listFiles() {
    Set<FileId> ids = new TreeSet<>(requests.getOpenIds());
    ids.addAll(requests.getEndedIds());
    store.catalog().getTitles().forEach(title -> ids.add(title.getId()));
    return ids.stream().map(this::getFile).collect(Collectors.toList());
  }

  public @Nullable FileInfo findFile(FileId id) {
    Title title = store.catalog().findTitle(id);
    RequestState requestState = requests.getState(id);
    if (title == null) {
      return requestState == RequestState.NONE
          ? null
          : new FileInfo(id, FileState.UNKNOWN, null, 0, false, requestState);
    }
    Copy copy = store.copies().findCopy(title);
    return new FileInfo(
        id,
        getState(title, copy),
        describeListing(title),
        copy == null ? 0 : copy.getHeldBytes(),
        copy != null && copy.isInCustody(),
        requestState);
  }

  public FileInfo getFile(FileId id) {
    FileInfo info = findFile(id);
    if (info == null) {
      throw Arguments.createNotFound(id);
    }
    return info;
  }

  public byte @Nullable [] readContent(FileId id, long offset, int maxLength) {
    Title title = store.catalog().findTitle(id);
    if (title == null || !store.copies().isWhole(title)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "the file is not whole on this device; its state is "
              + getFile(id).state().name().toLowerCase(Locale.ROOT));
    }
    FileLayout layout = title.getLayout();
    Arguments.validateRange(offset, maxLength, layout.getContentBytes());
    if (offset == layout.getContentBytes()) {
      return new byte[0];
    }
    store.knowledge().getDemand().recordAppUse(title.getSlot());
    int chunkIndex = layout.findChunkAt(offset);
    BlockTree tree = store.reader().readChunk(title, chunkIndex);
    if (tree == null) {
      return null;
    }
    byte[] chunk = tree.getChunk();
    int start = (int) (offset - layout.getStoredOffset(FileLayout.getFirstBlock(chunkIndex)));
    return Arrays.copyOfRange(chunk, start, start + Math.min(maxLength, chunk.length - start));
  }

  public LibraryStatus getStatus() {
    Copies copies = store.copies();
    return new LibraryStatus(
        store.kernel().getSettings().cacheBytes(),
        copies.getUsedBytes(),
        (int) store.catalog().getTitles().stream().filter(Title::isLive).count(),
        copies.listSlots(Copy::isWhole).cardinality(),
        copies.listSlots(Copy::isInCustody).cardinality(),
        requests.getOpenIds().size());
  }

  private FileInfo.Listing describeListing(Title title) {
    Title.Listing listing = title.getMainListing();
    Member publisher =
        Objects.requireNonNull(store.membership().findMember(listing.log().publisherIndex()));
    return new FileInfo.Listing(
        title.getDescriptor().name(),
        publisher.enrolment().deviceId(),
        title.getSizeBytes(),
        title.getLayout().getContentBytes(),
        listing.replacedBy());
  }

  private static FileState getState(Title title, @Nullable Copy copy) {
    if (copy == null || copy.getHeldBytes() == 0) {
      return title.getMainListing().state();
    }
    if (!copy.isWhole()) {
      return FileState.PARTIAL;
    }
    return copy.isPublished() ? FileState.SAVED : FileState.COMPLETE;
  }
}
