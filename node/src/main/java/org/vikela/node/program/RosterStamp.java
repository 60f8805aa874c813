package org.vikela.node.program;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.runtime.store.DirectoryLock;
import org.vikela.runtime.store.DurableFiles;

/**
 * The inode number, change time and size of the latest roster file of {@code programDirectory}. No
 * copy or restore of that file keeps them, so it stays valid for a user without a {@link
 * RosterCopy}.
 */
record RosterStamp(Path programDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(RosterStamp.class);

  /** Returns whether the roster file may be from a backup. */
  boolean isRosterRestored() {
    if (!Files.exists(getFile())) {
      return !wasDirectoryOpened();
    }
    try {
      byte[] stamp = computeStamp();
      return stamp.length == 0 || !isSaved(stamp);
    } catch (IOException e) {
      return true;
    }
  }

  /** Preserves the result of {@link #isRosterRestored} before the lock file is first created. */
  void markUnopenedDirectory() throws IOException {
    if (!wasDirectoryOpened()) {
      Files.write(getFile(), new byte[0], StandardOpenOption.CREATE);
    }
  }

  void saveStamp() {
    try {
      byte[] stamp = computeStamp();
      if (!isSaved(stamp)) {
        DurableFiles.writeAtomically(getFile(), stamp);
        // It is no secret, and the directory's owner must read one that root has saved.
        getFile().toFile().setReadable(true, false);
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", getFile(), e.toString());
    }
  }

  /** Distinguishes an earlier release's programme from a backup of only key and roster. */
  private boolean wasDirectoryOpened() {
    return Files.exists(programDirectory.resolve(DirectoryLock.LOCK_FILE))
        || Files.isDirectory(ProgramDirectory.getDevicesDirectory(programDirectory));
  }

  private boolean isSaved(byte[] stamp) throws IOException {
    return Files.isReadable(getFile()) && Arrays.equals(stamp, Files.readAllBytes(getFile()));
  }

  /** Returns no bytes on a file system without these attributes. */
  private byte[] computeStamp() throws IOException {
    Path rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    return rosterFile.getFileSystem().supportedFileAttributeViews().contains("unix")
        ? new TreeMap<>(Files.readAttributes(rosterFile, "unix:ino,ctime,size"))
            .toString()
            .getBytes(UTF_8)
        : new byte[0];
  }

  private Path getFile() {
    return programDirectory.resolve("roster.stamp");
  }
}
