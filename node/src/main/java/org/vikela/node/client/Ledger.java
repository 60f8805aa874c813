package org.vikela.node.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.InboxCursor.Position;
import org.vikela.runtime.store.DurableFiles;

/**
 * What a records system has got, in a file outside the device's store, so that no restore or wipe
 * of the device changes it. The file is a log of JSON lines, of which the last for each key holds.
 * A write appends one line, and the log is compacted when three quarters of it are superseded. The
 * heap holds no row. The file is not encrypted, and has nothing that a sender or the records system
 * wrote, except the ids of submissions.
 */
final class Ledger implements Closeable {
  private static final int MIN_LINES_BEFORE_COMPACTION = 1_024;
  private static final int MIN_LINE_BYTES = 150;
  private static final int LINE_BUFFER_BYTES = 512;
  private static final int SCAN_BUFFER_BYTES = 1 << 16;
  private static final ObjectMapper MAPPER =
      InboxCursor.MAPPER.copy().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  enum Status {
    UNSENT,
    /** It has been sent, and has got neither an acceptance nor a refusal. */
    ATTEMPTED,
    ACCEPTED,
    REFUSED,
    /** The entry precedes the index at which the user let this forwarder start. */
    SKIPPED,
    /** The form was seen retracted before an OpenRosa server accepted it. */
    RETRACTED,
    /** The form was seen corrected before an OpenRosa server accepted it. */
    CORRECTED,
    /** The post is a notice that only {@link LedgerUpdater} knows to be needed. */
    DUE
  }

  /**
   * The state of one post.
   *
   * @param position the entry for which {@code status} was recorded
   * @param possiblySaved whether an attempt ended with no proof that the system saved nothing
   * @param form the content key of a submission's form, or empty
   * @param localFields the first attempt's {@link Webhook#selectLocalFields}, until acceptance
   * @param correctionId the correction of a {@code CORRECTED} form, or null once that is erased
   */
  record Row(
      String key,
      Status status,
      Position position,
      boolean possiblySaved,
      String form,
      @Nullable ObjectNode localFields,
      @Nullable String correctionId) {
    static Row create(String key, Status status, Position position) {
      return new Row(key, status, position, false, "", null, null);
    }

    Row withCorrection(String messageId) {
      return new Row(key, status, position, possiblySaved, form, localFields, messageId);
    }

    boolean isAt(JsonNode entry) {
      return position.equals(Position.of(entry));
    }

    /** Returns this row with {@code next} as the status of {@code post}. */
    Row withStatus(Post post, Status next) {
      Position at = Position.of(post.entry());
      return next == Status.ACCEPTED
          ? new Row(key, next, at, false, form, null, null)
          : new Row(key, next, at, possiblySaved, form, localFields, null);
    }

    /** Returns this row with what the first attempt of {@code post} fixes. */
    Row withAttempt(Post post, boolean isPossiblySaved) {
      return new Row(
          key,
          Status.ATTEMPTED,
          Position.of(post.entry()),
          possiblySaved || isPossiblySaved,
          post.type() == Post.Type.ENTRY ? OpenRosaServer.findFormKey(post.entry()) : "",
          localFields == null ? Webhook.selectLocalFields(post) : localFields,
          null);
    }
  }

  /**
   * The ids with which a submission was sent, by message id, as its note may be deleted.
   *
   * @param deprecatedId the one that the server accepted, empty for none, or null before acceptance
   */
  record Version(String key, String instanceId, @Nullable String deprecatedId) {
    /** The versions of an onward referral can come from different members of a clinic. */
    static String createKey(JsonNode entry, String messageId) {
      return (entry.has("onward") ? "" : entry.path("sender").asText()) + " " + messageId;
    }
  }

  /**
   * The forwarder's position in the change feed.
   *
   * @param lastCursor the end of the changes that were read; if a restore has removed it, every
   *     entry must be read again
   * @param resumeCursor precedes a change of each unfinished entry
   * @param lastIndex the highest inbox index that was read
   * @param withdrawnForms the withdrawals for which the entries before {@code resumeCursor} are
   *     finished
   */
  record Progress(
      String lastCursor, String resumeCursor, long lastIndex, Set<String> withdrawnForms) {}

  private record Line(
      @Nullable CursorOwner ledger,
      @Nullable Progress progress,
      @Nullable Row post,
      @Nullable Version version,
      @Nullable Boolean answersWithoutHtml) {
    @Nullable String findKey() {
      return post != null ? post.key : version != null ? version.key : null;
    }
  }

  /** Returns whether to go on. */
  private interface LineVisitor {
    boolean visitLine(byte[] text, long offset) throws IOException;
  }

  private final Path file;
  private FileChannel log;
  private OffsetIndex index;
  private @Nullable CursorOwner owner;
  private Progress progress = new Progress("", "", 0, Set.of());
  private boolean answersWithoutHtml;
  private long lineCount;

  /** The end of the last whole line. A torn one after it is overwritten. */
  private long endOffset;

  /** Reads {@code file}, if it is a ledger. Any other is replaced by {@link #openForWriting}. */
  Ledger(Path file) throws IOException {
    this.file = file;
    log = Files.exists(file) ? openLog() : OffsetIndex.openTemporaryFile(getDirectory());
    index = new OffsetIndex(getDirectory(), log.size() / MIN_LINE_BYTES);
    loadLines();
    if (owner == null) {
      close();
      log = OffsetIndex.openTemporaryFile(getDirectory());
      index = new OffsetIndex(getDirectory(), 0);
      loadLines();
    }
  }

  /** Returns null if the file is missing, or is no ledger. */
  @Nullable CursorOwner findOwner() {
    return owner;
  }

  void openForWriting(CursorOwner boundOwner) throws IOException {
    if (!boundOwner.equals(owner)) {
      owner = boundOwner;
      compactFile();
    }
  }

  Row getRow(Post post) {
    return Objects.requireNonNullElseGet(
        findRow(post.key()),
        () -> Row.create(post.key(), Status.UNSENT, Position.of(post.entry())));
  }

  @Nullable Row findRow(String key) {
    Line line = findLine(key);
    return line == null ? null : line.post;
  }

  /** Stores {@code row}. It survives a kill at once, and a power loss after {@link #syncFile}. */
  void putRow(Row row) throws IOException {
    if (!row.equals(findRow(row.key))) {
      appendLine(new Line(null, null, row, null, null));
    }
  }

  /** Returns the version of the note with {@code messageId} from the sender of {@code entry}. */
  @Nullable Version findVersion(JsonNode entry, String messageId) {
    Line line = findLine(Version.createKey(entry, messageId));
    return line == null ? null : line.version;
  }

  void putVersion(Version version) throws IOException {
    appendLine(new Line(null, null, null, version, null));
  }

  /** Returns whether the system has accepted a post with an answer that was no HTML page. */
  boolean answersWithoutHtml() {
    return answersWithoutHtml;
  }

  void recordAnswerWithoutHtml() throws IOException {
    if (!answersWithoutHtml) {
      answersWithoutHtml = true;
      appendLine(new Line(null, null, null, null, true));
    }
  }

  void putStatus(Post post, Status status) throws IOException {
    putRow(getRow(post).withStatus(post, status));
  }

  Progress getProgress() {
    return progress;
  }

  void putProgress(Progress next) throws IOException {
    if (!next.equals(progress)) {
      progress = next;
      appendLine(new Line(null, next, null, null, null));
    }
  }

  void syncFile() throws IOException {
    log.force(true);
  }

  @Override
  public void close() throws IOException {
    try {
      log.close();
    } finally {
      index.close();
    }
  }

  private Path getDirectory() {
    return DurableFiles.getParent(file);
  }

  /** A second writer would invalidate the offsets. */
  private FileChannel openLog() throws IOException {
    FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException(file + " is in use by another forwarder; each needs its own --cursor");
    }
    return channel;
  }

  private void loadLines() throws IOException {
    lineCount = 0;
    endOffset = 0;
    scanLines(
        0,
        SCAN_BUFFER_BYTES,
        (text, offset) -> {
          applyLine(decodeLine(text), text.length);
          return true;
        });
  }

  /** Applies the line of {@code length} bytes at {@link #endOffset}. */
  private void applyLine(@Nullable Line line, int length) throws IOException {
    String key = line == null ? null : line.findKey();
    if (key != null) {
      index.putOffset(key, endOffset);
    } else if (line != null) {
      owner = line.ledger == null ? owner : line.ledger;
      progress = Objects.requireNonNullElse(line.progress, progress);
      answersWithoutHtml |= Boolean.TRUE.equals(line.answersWithoutHtml);
    }
    lineCount++;
    endOffset += length;
  }

  private @Nullable Line findLine(String key) {
    try {
      long offset = index.findOffset(key);
      if (offset < 0) {
        return null;
      }
      ByteArrayOutputStream found = new ByteArrayOutputStream();
      scanLines(
          offset,
          LINE_BUFFER_BYTES,
          (text, start) -> {
            found.write(text);
            return false;
          });
      return decodeLine(found.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException("reading " + file + " failed: " + e.getMessage(), e);
    }
  }

  /** Visits the whole lines from {@code startOffset}, each with its line feed. */
  private void scanLines(long startOffset, int bufferBytes, LineVisitor visitor)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(bufferBytes);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    long lineOffset = startOffset;
    for (long offset = startOffset;
        log.read(buffer.clear(), offset) > 0;
        offset += buffer.position()) {
      int start = 0;
      for (int end = 1; end <= buffer.position(); end++) {
        if (buffer.get(end - 1) == '\n') {
          text.write(buffer.array(), start, end - start);
          if (!visitor.visitLine(text.toByteArray(), lineOffset)) {
            return;
          }
          text.reset();
          start = end;
          lineOffset = offset + end;
        }
      }
      text.write(buffer.array(), start, buffer.position() - start);
    }
  }

  /** A line that a power loss has torn is skipped, which at worst repeats a post. */
  private static @Nullable Line decodeLine(byte[] text) {
    try {
      return MAPPER.readValue(text, Line.class);
    } catch (IOException torn) {
      return null;
    }
  }

  private void appendLine(Line line) throws IOException {
    byte[] text = encodeLine(line);
    OffsetIndex.writeFully(log, ByteBuffer.wrap(text), endOffset);
    applyLine(line, text.length);
    if (owner != null
        && lineCount > Math.max(MIN_LINES_BEFORE_COMPACTION, 4 * index.getKeyCount())) {
      compactFile();
    }
  }

  private void compactFile() throws IOException {
    long keyCount = index.getKeyCount();
    DurableFiles.replaceFile(
        file,
        target -> {
          OutputStream output = new BufferedOutputStream(target, SCAN_BUFFER_BYTES);
          output.write(encodeLine(new Line(owner, null, null, null, null)));
          scanLines(
              0,
              SCAN_BUFFER_BYTES,
              (text, offset) -> {
                Line line = decodeLine(text);
                String key = line == null ? null : line.findKey();
                if (key != null && index.findOffset(key) == offset) {
                  output.write(text);
                }
                return true;
              });
          output.write(encodeLine(new Line(null, progress, null, null, answersWithoutHtml)));
          output.flush();
          // Windows cannot replace a file that is open.
          close();
        });
    log = openLog();
    index = new OffsetIndex(getDirectory(), 2 * keyCount);
    loadLines();
  }

  private static byte[] encodeLine(Line line) throws JsonProcessingException {
    return (MAPPER.writeValueAsString(line) + "\n").getBytes(StandardCharsets.UTF_8);
  }
}
