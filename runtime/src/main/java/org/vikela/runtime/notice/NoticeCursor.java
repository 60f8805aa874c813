package org.vikela.runtime.notice;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.runtime.store.DurableFiles;

/**
 * The last inbox entry that was examined, and the overdue notes and disputed retractions that were
 * announced.
 */
final class NoticeCursor {
  private static final Logger LOG = LoggerFactory.getLogger(NoticeCursor.class);

  private final Path file;
  private final Set<Long> announcedIds = new TreeSet<>();
  private final long generation;
  private boolean generationStarted;
  private long inboxIndex;
  private long inboxEpoch;

  /** The cursor is empty if {@code file} is missing, damaged or of another {@code generation}. */
  NoticeCursor(Path file, long generation) {
    this.file = file;
    this.generation = generation;
    try {
      ByteReader reader = new ByteReader(Files.readAllBytes(file));
      if (reader.readLong() != generation) {
        return;
      }
      inboxIndex = reader.readVarint();
      inboxEpoch = reader.readLong();
      while (reader.hasRemaining()) {
        announcedIds.add(reader.readLong());
      }
      generationStarted = true;
    } catch (IOException | MalformedDataException e) {
      LOG.debug("{} was not read: {}", file, e.toString());
    }
  }

  /** Returns whether the first notices of this generation were published. */
  boolean isGenerationStarted() {
    return generationStarted;
  }

  long getInboxIndex() {
    return inboxIndex;
  }

  long getInboxEpoch() {
    return inboxEpoch;
  }

  void setInboxPosition(long index, long epoch) {
    inboxIndex = index;
    inboxEpoch = epoch;
  }

  /** Returns false if {@code messageId} was added before. */
  boolean addAnnounced(long messageId) {
    return announcedIds.add(messageId);
  }

  void saveFile() {
    generationStarted = true;
    ByteWriter writer =
        new ByteWriter().writeLong(generation).writeVarint(inboxIndex).writeLong(inboxEpoch);
    announcedIds.forEach(writer::writeLong);
    try {
      DurableFiles.writeAtomically(file, writer.toByteArray());
    } catch (IOException e) {
      LOG.warn("{} was not saved, so a restart may repeat a notification: {}", file, e.toString());
    }
  }
}
