package org.vikela.core.file.catalog;

import java.util.Arrays;
import org.vikela.core.file.content.ChunkHash;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** What identifies and verifies a file's content. {@code sizeBytes} is nominal. */
public record FileDescriptor(FileId id, long sizeBytes, byte[] manifestHash) {
  static FileDescriptor read(ByteReader reader) {
    FileId id = FileId.read(reader);
    long sizeBytes = reader.readVarint();
    if (sizeBytes < 1 || sizeBytes > PublishOptions.MAX_SIZE_BYTES) {
      throw new MalformedDataException("size_bytes " + sizeBytes + " is out of range");
    }
    return new FileDescriptor(id, sizeBytes, reader.readRaw(ChunkHash.BYTES));
  }

  public boolean hasSameContent(FileDescriptor other) {
    return id.equals(other.id)
        && sizeBytes == other.sizeBytes
        && Arrays.equals(manifestHash, other.manifestHash);
  }

  public boolean matchesManifest(Manifest manifest) {
    return Arrays.equals(manifestHash, manifest.computeHash());
  }

  byte[] encode() {
    return id.write(new ByteWriter()).writeVarint(sizeBytes).writeRaw(manifestHash).toByteArray();
  }
}
