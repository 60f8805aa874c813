package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.store.DurableFiles;

/** The last inbox entry that a reader has handled, optionally kept in a file. */
public final class InboxCursor {
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final @Nullable Path file;
  private String deviceId = "";
  private long incarnation;
  private long index;
  private boolean unsaved;
  private long savedNanos;

  /** Resumes from {@code file} if it exists, and otherwise starts after {@code initialIndex}. */
  public InboxCursor(@Nullable Path file, long initialIndex) throws IOException {
    this.file = file;
    index = initialIndex;
    if (file != null && Files.exists(file)) {
      Matcher saved =
          Pattern.compile("(\\d{1,18}) (\\d{1,18}) (.+)")
              .matcher(new String(Files.readAllBytes(file), UTF_8).strip());
      if (!saved.matches()) {
        throw new IllegalArgumentException(
            file + " is not an inbox cursor: expected 'INDEX INCARNATION DEVICE_ID'");
      }
      index = Long.parseLong(saved.group(1));
      incarnation = Long.parseLong(saved.group(2));
      deviceId = saved.group(3);
    }
  }

  long getIndex() {
    return index;
  }

  /** Returns the device's incarnation when it appended the entry, or 0 before the first entry. */
  long getIncarnation() {
    return incarnation;
  }

  /** Ties the cursor to a device, and fails before any entry is handled if it cannot be saved. */
  void bindDevice(String actualDeviceId) throws IOException {
    if (!deviceId.isEmpty() && !deviceId.equals(actualDeviceId)) {
      throw new IllegalArgumentException(
          "%s is the cursor of device '%s', not of '%s'".formatted(file, deviceId, actualDeviceId));
    }
    deviceId = actualDeviceId;
    writeFile();
  }

  /** Returns whether an entry is new. Entries are ordered by incarnation, then by index. */
  boolean isBefore(long entryIncarnation, long entryIndex) {
    return entryIncarnation > incarnation
        || (entryIncarnation == incarnation && entryIndex > index);
  }

  /** Saves at most every 100 ms, so that a backlog does not cost two syncs for each entry. */
  void moveTo(long entryIncarnation, long entryIndex) throws IOException {
    incarnation = entryIncarnation;
    index = entryIndex;
    unsaved = true;
    if (System.nanoTime() - savedNanos >= SAVE_INTERVAL_NANOS) {
      writeFile();
    }
  }

  void savePosition() throws IOException {
    if (unsaved) {
      writeFile();
    }
  }

  private void writeFile() throws IOException {
    if (file != null) {
      DurableFiles.writeAtomically(
          file, (index + " " + incarnation + " " + deviceId + "\n").getBytes(UTF_8));
    }
    unsaved = false;
    savedNanos = System.nanoTime();
  }
}
