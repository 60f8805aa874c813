package org.vikela.node.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.InboxCursor.Position;
import org.vikela.runtime.store.DurableFiles;

/**
 * What a records system has got, in a file outside the device's store, so that no restore or wipe
 * of the device changes it. The file is a log of JSON lines, of which the last for each key holds.
 * A write appends one line; the log is compacted when it is opened, and when three quarters of it
 * are superseded. It is not encrypted, and has nothing that a sender or the records system wrote.
 */
final class Ledger implements Closeable {
  private static final int MIN_LINES_BEFORE_COMPACTION = 1_024;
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
    RETRACTED
  }

  /**
   * The state of one post.
   *
   * @param position the entry for which {@code status} was recorded
   * @param possiblySaved whether an attempt ended with no proof that the system saved nothing
   * @param form the content key of a submission's form, or empty
   * @param localFields the first attempt's {@link Webhook#selectLocalFields}, until acceptance
   */
  record Row(
      String key,
      Status status,
      Position position,
      boolean possiblySaved,
      String form,
      @Nullable ObjectNode localFields) {
    boolean isAt(JsonNode entry) {
      return position.equals(Position.of(entry));
    }

    /** Returns this row with {@code next} as the status of {@code post}. */
    Row withStatus(Post post, Status next) {
      Position at = Position.of(post.entry());
      return next == Status.ACCEPTED
          ? new Row(key, next, at, false, form, null)
          : new Row(key, next, at, possiblySaved, form, localFields);
    }

    /** Returns this row with what the first attempt of {@code post} fixes. */
    Row withAttempt(Post post, boolean isPossiblySaved) {
      return new Row(
          key,
          Status.ATTEMPTED,
          Position.of(post.entry()),
          possiblySaved || isPossiblySaved,
          post.type() == Post.Type.ENTRY ? OpenRosaServer.findFormKey(post.entry()) : "",
          localFields == null ? Webhook.selectLocalFields(post) : localFields);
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
      @Nullable CursorOwner ledger, @Nullable Progress progress, @Nullable Row post) {}

  private final Path file;
  private final Map<String, Row> rows = new HashMap<>();
  private @Nullable CursorOwner owner;
  private Progress progress = new Progress("", "", 0, Set.of());
  private @Nullable FileOutputStream output;
  private int appendedLineCount;

  /** Reads {@code file}, if it is a ledger. Nothing is written before {@link #openForWriting}. */
  Ledger(Path file) throws IOException {
    this.file = file;
    if (Files.exists(file)) {
      // This charset keeps the bytes of a line, even of one that is not valid UTF-8.
      try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
        reader.lines().forEach(this::loadLine);
      }
    }
  }

  /** Returns null if the file is missing, or is no ledger. */
  @Nullable CursorOwner findOwner() {
    return owner;
  }

  void openForWriting(CursorOwner boundOwner) throws IOException {
    owner = boundOwner;
    compactFile();
  }

  Row getRow(Post post) {
    return Objects.requireNonNullElseGet(
        rows.get(post.key()),
        () -> new Row(post.key(), Status.UNSENT, Position.of(post.entry()), false, "", null));
  }

  /** Stores {@code row}. It survives a kill at once, and a power loss after {@link #syncFile}. */
  void putRow(Row row) throws IOException {
    if (!row.equals(rows.put(row.key, row))) {
      appendLine(new Line(null, null, row));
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
      appendLine(new Line(null, next, null));
    }
  }

  void syncFile() throws IOException {
    Objects.requireNonNull(output).getFD().sync();
  }

  @Override
  public void close() throws IOException {
    if (output != null) {
      output.close();
    }
  }

  /** A line that a power loss has torn is skipped, which at worst repeats a post. */
  private void loadLine(String text) {
    Line line;
    try {
      line = MAPPER.readValue(text.getBytes(StandardCharsets.ISO_8859_1), Line.class);
    } catch (IOException torn) {
      return;
    }
    if (line != null && line.post != null) {
      rows.put(line.post.key, line.post);
    } else if (line != null && line.progress != null) {
      progress = line.progress;
    } else if (line != null && line.ledger != null) {
      owner = line.ledger;
    }
  }

  private void appendLine(Line line) throws IOException {
    if (output == null) {
      return;
    } else if (++appendedLineCount > Math.max(MIN_LINES_BEFORE_COMPACTION, 3 * rows.size())) {
      compactFile();
    } else {
      output.write(encodeLine(line));
    }
  }

  private void compactFile() throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    content.write(encodeLine(new Line(owner, null, null)));
    for (Row row : rows.values()) {
      content.write(encodeLine(new Line(null, null, row)));
    }
    content.write(encodeLine(new Line(null, progress, null)));
    close();
    DurableFiles.writeAtomically(file, content.toByteArray());
    output = new FileOutputStream(file.toFile(), true);
    appendedLineCount = 0;
  }

  private static byte[] encodeLine(Line line) throws JsonProcessingException {
    return (MAPPER.writeValueAsString(line) + "\n").getBytes(StandardCharsets.UTF_8);
  }
}
