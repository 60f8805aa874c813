package org.vikela.core.file;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.CachePolicies;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.local.FileSettings;
import org.vikela.core.file.local.LibraryView;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.LibraryStatus;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.file.transfer.BlockExchange;
import org.vikela.core.file.transfer.FileProtocol;
import org.vikela.core.file.transfer.UnicastGate;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Sessions;

/** The app's interface to files. A refused call throws a {@code RequestRejectedException}. */
public final class FileLibrary {
  public static final List<String> POLICY_NAMES = CachePolicies.NAMES;
  public static final List<Parameter> PARAMETERS = FileSettings.listParameters();
  public static final long DEFAULT_REQUEST_TTL_MICROS = 7 * Micros.DAY;

  private final LocalFiles files;
  private final LibraryView view;
  private final FileProtocol protocol;
  private final BlockExchange blockExchange;

  public FileLibrary(Kernel kernel, Membership membership, Sessions sessions, Discovery discovery) {
    files = new LocalFiles(kernel, membership);
    view = new LibraryView(files);
    protocol = new FileProtocol(files, sessions, discovery);
    blockExchange = new BlockExchange(files);
    sessions.register(Channel.FILE, protocol);
  }

  /** Starts an upload and returns its id. A restart discards unfinished uploads. */
  public long beginPublish(PublishOptions options) {
    return files.getPublisher().beginUpload(options);
  }

  /** Appends stored bytes; keep each call to a few megabytes. After a refusal, abort the upload. */
  public void appendPublish(long uploadId, byte[] bytes) {
    files.getPublisher().appendBytes(uploadId, bytes);
  }

  /** Signs and saves the title. After a refusal, abort the upload. */
  public FileInfo finishPublish(long uploadId) {
    FileId id = files.getPublisher().finishUpload(uploadId);
    files.settleRequest(id);
    protocol.announceChange();
    return view.getFile(id);
  }

  /** Deletes what an upload has stored; does nothing for an unknown {@code uploadId}. */
  public void abortPublish(long uploadId) {
    files.getPublisher().abortUpload(uploadId);
  }

  /** Ends this device's publication of a title. */
  public FileInfo withdrawFile(FileId id) {
    files.getPublisher().withdrawTitle(id);
    protocol.announceChange();
    return view.getFile(id);
  }

  /** Returns the catalog, and the titles that were requested by hash. */
  public List<FileInfo> listFiles() {
    return view.listFiles();
  }

  public @Nullable FileInfo findFile(FileId id) {
    return view.findFile(id);
  }

  /** Opens a request, or extends the open one. The catalog entry may arrive later. */
  public FileInfo requestFile(FileId id, long ttlMicros) {
    files.openRequest(id, ttlMicros);
    if (files.getRequests().isOpen(id)) {
      protocol.announceChange();
    }
    return view.getFile(id);
  }

  /** Cancels the open request, if there is one. */
  public FileInfo cancelRequest(FileId id) {
    files.getRequests().endRequest(id, RequestState.CANCELLED);
    return view.getFile(id);
  }

  /**
   * Returns 1 to {@code maxLength} verified bytes from {@code offset}, up to the end of one chunk,
   * or no bytes at the end of the content. Refuses with {@code CONFLICT} until the file is whole.
   *
   * @return null if the chunk is corrupt; the file is then partial until it is repaired
   */
  public byte @Nullable [] readContent(FileId id, long offset, int maxLength) {
    return view.readContent(id, offset, maxLength);
  }

  public LibraryStatus getStatus() {
    return view.getStatus();
  }

  /** Returns the interface for sending and receiving files by broadcast. */
  public BlockExchange getBlockExchange() {
    return blockExchange;
  }

  /** Replaces the rule that limits file traffic in sessions. */
  public void setUnicastGate(UnicastGate gate) {
    protocol.setGate(gate);
  }
}
