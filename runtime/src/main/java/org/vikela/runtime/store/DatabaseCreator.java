package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Path;
import org.vikela.runtime.store.port.FilePort;

/** Writes a whole database, which appears atomically, so one with no header is a damaged one. */
final class DatabaseCreator {
  static final String STAGING_FILE_NAME = Database.FILE_NAME + ".new";

  /** Passes rows, with their blobs, to a visitor in key order. */
  interface SortedRows {
    void scanRows(RowVisitor visitor) throws IOException;
  }

  private DatabaseCreator() {}

  /** Creates or replaces the database in {@code directory}. {@code header} has no root. */
  static void createDatabase(FilePort files, Path directory, DatabaseHeader header, SortedRows rows)
      throws IOException {
    Path stagingFile = directory.resolve(STAGING_FILE_NAME);
    files.deleteFile(stagingFile);
    try (NodeFile file = new NodeFile(files, stagingFile)) {
      TreeBuilder builder = new TreeBuilder(file, header);
      rows.scanRows(row -> builder.addRow(TreeEntry.ofRow(KeyEncoding.encodeKey(row.key()), row)));
      header
          .createSuccessor(header.version(), header.logSalt(), builder.finishTree())
          .writeFirstSectors(file.getHandle());
    } catch (IOException e) {
      IOException failure = DiskSpace.classifyFailure(files, directory, e);
      files.deleteFile(stagingFile);
      throw failure;
    }
    files.moveFile(stagingFile, directory.resolve(Database.FILE_NAME));
    files.syncDirectory(directory);
  }
}
