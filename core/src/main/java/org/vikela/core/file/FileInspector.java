package org.vikela.core.file;

import java.util.List;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.file.storage.CopyRecovery;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;

/** Reads the files of a stopped or frozen device's store, without writing to it. */
public final class FileInspector {
  private FileInspector() {}

  /** Returns the table of chunk hashes, and the one that {@link #listFiles} decodes. */
  public static List<Table> listPublicTables() {
    return CopyRecovery.listMetadataTables();
  }

  public static List<Table> listContentTables() {
    return CopyRecovery.listContentTables();
  }

  public static List<StoredFile> listFiles(StoreReader store) {
    return CopyRecovery.listStored(store);
  }
}
