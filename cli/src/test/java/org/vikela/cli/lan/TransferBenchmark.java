package org.vikela.cli.lan;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.concurrent.FutureTask;

/**
 * Measures the CPU time of both nodes for three videos of 200 MB in turn, beside a bare copy over
 * TCP whose receiver hashes each byte and syncs each mebibyte. The first includes compilation.
 */
public final class TransferBenchmark {
  private static final int FILE_BYTES = 200_000_000;

  private TransferBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (Fleet fleet = new Fleet(2)) {
      NodeProcess sender = fleet.getNodes().get(0);
      NodeProcess receiver = fleet.getNodes().get(1);
      receiver.addPeer(sender.getPeerPort());
      fleet.startNodes();
      for (int round = 1; round <= 3; round++) {
        String filePath = sender.publishFile(FILE_BYTES);
        double startCpuSeconds = sender.getCpuSeconds() + receiver.getCpuSeconds();
        receiver.requestFile(filePath);
        double wallSeconds = Fleet.waitUntil(() -> receiver.hasState(filePath, "complete"));
        double cpuSeconds = sender.getCpuSeconds() + receiver.getCpuSeconds() - startCpuSeconds;
        Fleet.printFigure("transfer " + round, "wall_s", wallSeconds);
        Fleet.printFigure("transfer " + round, "cpu_s", cpuSeconds);
        Fleet.printFigure("transfer " + round, "bare_cpu_s", measureBareCopy(fleet.getDirectory()));
      }
    }
  }

  private static double measureBareCopy(Path directory) throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    try (ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel output = SocketChannel.open(listener.getLocalAddress());
        SocketChannel input = listener.accept();
        FileChannel source = FileChannel.open(directory.resolve("video"));
        FileChannel target =
            FileChannel.open(
                Files.createTempFile(directory, "copy", ""), StandardOpenOption.WRITE)) {
      FutureTask<Double> sending = new FutureTask<>(() -> copyBytes(source, output, block -> {}));
      new Thread(sending).start();
      return copyBytes(
              input,
              target,
              block -> {
                digest.update(block);
                target.force(false);
              })
          + sending.get();
    }
  }

  /** Returns this thread's CPU seconds. */
  private static double copyBytes(ByteChannel source, ByteChannel target, BlockHandler handler)
      throws IOException {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    ByteBuffer block = ByteBuffer.allocate(1 << 20);
    for (int offset = 0; offset < FILE_BYTES; offset += block.limit()) {
      block.clear().limit(Math.min(block.capacity(), FILE_BYTES - offset));
      while (block.hasRemaining()) {
        source.read(block);
      }
      target.write(block.flip());
      handler.handleBlock(block.rewind());
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e9;
  }

  private interface BlockHandler {
    void handleBlock(ByteBuffer block) throws IOException;
  }
}
