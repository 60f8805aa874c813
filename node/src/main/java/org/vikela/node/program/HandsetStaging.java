package org.vikela.node.program;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;

/**
 * Holds new data directories until the roster that enrols them is saved. An interrupted enrolment
 * thus leaves no device without its directory, and no directory with an entry that a later change
 * could sign differently.
 */
final class HandsetStaging {
  /** Each directory costs several syncs, which a disk serves concurrently. */
  private static final int WRITER_THREAD_COUNT = 32;

  /** A directory and two small files, in blocks of 4 KiB. */
  private static final long DIRECTORY_BYTES = 12 << 10;

  /** The content of one data directory, apart from the roster. */
  record Item(
      String directoryName, String deviceId, byte[] keySeed, boolean readsCompressedNotes) {}

  private final Path programDirectory;
  private final Path directory;
  private final Path stagedRoster;
  private final Path stagedDevices;

  HandsetStaging(Path programDirectory) {
    this.programDirectory = programDirectory;
    directory = programDirectory.resolve(".staging");
    stagedRoster = ProgramDirectory.getRosterFile(directory);
    stagedDevices = ProgramDirectory.getDevicesDirectory(directory);
  }

  /** Writes a durable data directory for each item. */
  void writeDirectories(List<Item> items, byte[] roster) throws IOException {
    requireFreeBytes(items.size() * DIRECTORY_BYTES + 2L * roster.length, "data directories");
    DurableFiles.createDirectories(stagedDevices);
    DurableFiles.writeAtomically(stagedRoster, roster);
    linkRosters(items, roster);
    ExecutorService executor = Executors.newFixedThreadPool(WRITER_THREAD_COUNT);
    try {
      CompletableFuture.allOf(
              items.stream()
                  .map(item -> CompletableFuture.runAsync(() -> writeItem(item), executor))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } finally {
      executor.shutdown();
    }
    DurableFiles.syncDirectory(stagedDevices);
  }

  /**
   * Publishes the staged directories if the programme has saved their roster, else deletes them.
   */
  void resolveDirectories() throws IOException {
    if (Files.exists(stagedRoster) && isRosterSaved()) {
      Path devices = ProgramDirectory.getDevicesDirectory(programDirectory);
      DurableFiles.createDirectories(devices);
      try (Stream<Path> staged = Files.list(stagedDevices)) {
        for (Path source : staged.toList()) {
          Files.move(source, devices.resolve(source.getFileName()));
        }
      }
      DurableFiles.syncDirectory(devices);
    }
    DurableFiles.deleteRecursively(directory);
  }

  /** The saved file may continue with the trailer of {@link ProgramRosterFile}. */
  private boolean isRosterSaved() throws IOException {
    long offset = Files.mismatch(stagedRoster, ProgramDirectory.getRosterFile(programDirectory));
    return offset < 0 || offset == Files.size(stagedRoster);
  }

  /** Directories share a roster file up to the file system's limit on hard links. */
  private void linkRosters(List<Item> items, byte[] roster) throws IOException {
    Path source = stagedRoster;
    boolean sourceLinked = false;
    for (int index = 0; index < items.size(); index++) {
      Path dataDirectory = stagedDevices.resolve(items.get(index).directoryName());
      Path target = ProgramDirectory.getRosterFile(Files.createDirectory(dataDirectory));
      try {
        Files.createLink(target, source);
        sourceLinked = true;
      } catch (FileSystemException | UnsupportedOperationException e) {
        if (!sourceLinked) {
          requireFreeBytes(
              (items.size() - index) * (DIRECTORY_BYTES + roster.length),
              "copies of the roster, as the file system has no hard links,");
        }
        DurableFiles.writeAtomically(target, roster);
        source = target;
        sourceLinked = false;
      }
    }
  }

  private void writeItem(Item item) {
    try {
      new DataDirectory(stagedDevices.resolve(item.directoryName()))
          .writeEnrolment(item.deviceId(), item.keySeed(), item.readsCompressedNotes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requireFreeBytes(long requiredBytes, String subject) throws IOException {
    long freeBytes = Files.getFileStore(programDirectory).getUsableSpace();
    if (requiredBytes > freeBytes) {
      throw new IOException(
          "the %s need %d bytes, but %s has %d free; no device was enrolled"
              .formatted(subject, requiredBytes, programDirectory, freeBytes));
    }
  }
}
