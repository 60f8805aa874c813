package org.vikela.core.file;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.content.Piece;
import org.vikela.core.file.local.Download;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.ImportState;
import org.vikela.core.file.storage.ContentWriter;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Timers;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * Stores the records of a title file. An import is a request that the file serves, so it has a
 * download's verification, admission and resumption. The unread part of the file may be damaged, so
 * it evicts the version that a title replaces only if the caller has {@code verified} the title.
 */
public final class TitleImporter {
  private final Kernel kernel;
  private final Membership membership;
  private final LocalFiles files;
  private final Runnable changeAnnouncer;
  private final Timers.Timer timeoutTimer;

  TitleImporter(Kernel kernel, Membership membership, LocalFiles files, Runnable changeAnnouncer) {
    this.kernel = kernel;
    this.membership = membership;
    this.files = files;
    this.changeAnnouncer = changeAnnouncer;
    timeoutTimer = kernel.getTimers().createTimer(this::expireImports);
    kernel.addAgeListener(this::scheduleTimeout);
  }

  /** Stores a record of {@link TitleExporter#exportCatalog}, or throws if it does not verify. */
  public void importPage(byte[] record) {
    FieldReader fields = new FieldReader(record);
    byte[] page = fields.getBytes(TitleExporter.PAGE_TAG);
    long exportWallMillis = fields.getLong(TitleExporter.WALL_TIME_TAG);
    acceptEntries(fields);
    Member exporter = getExporter(fields);
    if (!membership
        .getKeys(exporter)
        .verify(
            TitleExporter.PURPOSE,
            TitleExporter.encodeSignedBytes(page, exportWallMillis),
            fields.getBytes(TitleExporter.SIGNATURE_TAG))) {
      throw new MalformedDataException("a catalog page does not have its exporter's signature");
    }
    Set<Long> knownAlertIds = new HashSet<>(files.getCatalog().getAlerts().getIds());
    files.getCatalog().getLogs().importFilePage(new ByteReader(page), exporter);
    files
        .getAlerts()
        .silenceStaleAlerts(
            knownAlertIds, kernel.getClock().getReading().wallMillis() - exportWallMillis);
    kernel.getTransaction().requireCommit();
    changeAnnouncer.run();
  }

  /** Requests a title. Its chunks are required only if the result is {@code INCOMPLETE}. */
  public ImportState beginTitle(FileId id, byte[] manifest, boolean verified) {
    Title title = files.getCatalog().findTitle(id);
    if (title == null) {
      return ImportState.UNVERIFIED;
    } else if (!title.isLive()) {
      return ImportState.ENDED;
    } else if (!files.getCopies().isWhole(title)
        && !files.getSpace().canFit(createDownload(title), 0, verified)) {
      return ImportState.NO_SPACE;
    }
    files.openRequest(id, FileLibrary.DEFAULT_REQUEST_TTL_MICROS);
    files.getRequests().setImporting(id, true);
    scheduleTimeout();
    files.getWriter().storeManifest(title, new Manifest(manifest));
    return files.getCopies().isWhole(title) ? ImportState.PRESENT : ImportState.INCOMPLETE;
  }

  /** Returns whether a title fits if it is verified. */
  public boolean canFitVerified(FileId id) {
    return files.getSpace().canFit(createDownload(getTitle(id)), 0, true);
  }

  /** Returns the stored length of each chunk of a begun title. */
  public int[] listChunkLengths(FileId id) {
    FileLayout layout = getTitle(id).getLayout();
    return IntStream.range(0, layout.getChunkCount()).map(layout::getStoredChunkBytes).toArray();
  }

  /** Stores {@code chunk} if it is missing and verifies, and returns whether the copy is whole. */
  public boolean importChunk(FileId id, int chunkIndex, byte[] chunk, boolean verified) {
    Title title = getTitle(id);
    Copy copy = files.getCopies().findCopy(title);
    if (copy == null) {
      return false;
    }
    FileLayout layout = title.getLayout();
    Piece piece =
        Piece.sliceChunk(
            layout,
            chunkIndex,
            chunk,
            copy.getResumeOffset(chunkIndex),
            layout.getChunkBytes(chunkIndex));
    ContentWriter writer = files.getWriter();
    writer.storePiece(
        title,
        piece,
        byteCount -> files.getSpace().allocateBytes(createDownload(title), byteCount, verified));
    writer.commitProgress();
    boolean lastChunk = chunkIndex == layout.getChunkCount() - 1;
    files.getRequests().setImporting(id, !lastChunk);
    scheduleTimeout();
    if (copy.isWhole()) {
      files.getCustody().reviewCopy(copy);
    }
    if (copy.isWhole() || lastChunk) {
      changeAnnouncer.run();
    }
    return copy.isWhole();
  }

  /** Announces the requests that an interrupted import has left open. */
  private void expireImports() {
    if (files.getRequests().expireImports()) {
      changeAnnouncer.run();
    }
    scheduleTimeout();
  }

  private void scheduleTimeout() {
    timeoutTimer.scheduleAtAge(files.getRequests().getNextImportDeadline());
  }

  private Title getTitle(FileId id) {
    Title title = files.getCatalog().findTitle(id);
    if (title == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.UNAVAILABLE, "the import was interrupted; repeat it");
    }
    return title;
  }

  private Download createDownload(Title title) {
    return new Download(title, files.getPlanner().evaluateRequest(title));
  }

  private void acceptEntries(FieldReader fields) {
    if (!fields.getString(TitleExporter.PROGRAM_TAG).equals(membership.getProgramId())) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID, "the file was exported in another programme");
    }
    ByteReader entries =
        new ByteReader(
            membership
                .getGroupCipher()
                .applyKeyStream(
                    fields.getBytes(TitleExporter.NONCE_TAG),
                    fields.getBytes(TitleExporter.ENTRIES_TAG)));
    List<RosterEntry> decoded = new ArrayList<>();
    while (entries.hasRemaining()) {
      decoded.add(RosterEntry.decode(entries.readBytes()));
    }
    membership.acceptEntries(decoded);
  }

  private Member getExporter(FieldReader fields) {
    Member exporter =
        membership.findHandset(
            fields.getBounded(TitleExporter.EXPORTER_TAG, Member.MAX_VERSION),
            fields.getVarint(TitleExporter.INCARNATION_TAG));
    if (exporter == null) {
      throw new MalformedDataException("a catalog page lacks its exporter's roster entry");
    } else if (membership.findWithdrawal(exporter) != null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.FORBIDDEN,
          "the file was exported by a revoked or replaced handset of '"
              + exporter.enrolment().deviceId()
              + "'; export it again from an enrolled device");
    }
    return exporter;
  }
}
