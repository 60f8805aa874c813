package org.vikela.core.file.catalog;

import java.util.Arrays;
import org.vikela.core.file.content.BlockTree;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** What a publisher states about a file. {@code sizeBytes} is nominal. */
public record FileDescriptor(FileId id, long sizeBytes, byte[] manifestHash, String name) {
  static FileDescriptor read(ByteReader reader) {
    FileId id = FileId.read(reader);
    long sizeBytes = reader.readVarint();
    byte[] manifestHash = reader.readRaw(BlockTree.HASH_BYTES);
    String name = reader.readString();
    if (sizeBytes < 1
        || sizeBytes > PublishOptions.MAX_SIZE_BYTES
        || name.length() > PublishOptions.MAX_NAME_LENGTH) {
      throw new MalformedDataException(
          "size_bytes " + sizeBytes + " or name length " + name.length() + " is out of range");
    }
    return new FileDescriptor(id, sizeBytes, manifestHash, name);
  }

  /** Returns whether {@code other} differs in its name at most. */
  public boolean hasSameContent(FileDescriptor other) {
    return id.equals(other.id)
        && sizeBytes == other.sizeBytes
        && Arrays.equals(manifestHash, other.manifestHash);
  }

  public boolean matchesManifest(Manifest manifest) {
    return Arrays.equals(manifestHash, manifest.computeHash());
  }

  ByteWriter write(ByteWriter writer) {
    return id.write(writer).writeVarint(sizeBytes).writeRaw(manifestHash).writeString(name);
  }
}
