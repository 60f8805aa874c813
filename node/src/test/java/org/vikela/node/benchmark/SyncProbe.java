package org.vikela.node.benchmark;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The least that a durable commit can cost: one page overwritten in place, and an fsync. */
final class SyncProbe implements Closeable {
  private static final int PAGE_BYTES = 4096;

  private final FileChannel channel;

  SyncProbe(Path file) throws IOException {
    channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  void writeAndSync() {
    try {
      channel.write(ByteBuffer.allocate(PAGE_BYTES), 0);
      channel.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
