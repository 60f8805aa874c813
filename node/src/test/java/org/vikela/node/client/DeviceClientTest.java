package org.vikela.node.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceClientTest {
  /** Exceeds the socket buffers, so the client cannot finish before the server reads. */
  private static final long FILE_BYTES = 64 << 20;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {FILE_BYTES + 1, FILE_BYTES - 1, FILE_BYTES})
  void fileThatChangesDuringItsUploadNeverCompletesTheRequest(long newLength) throws Exception {
    Path file = directory.resolve("lesson.mp4");
    writeLastByte(file, FILE_BYTES);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<Long> receivedBytes =
          new FutureTask<>(() -> receiveAfterChange(server, file, newLength));
      new Thread(receivedBytes).start();
      DeviceClient client =
          new DeviceClient(URI.create("http://127.0.0.1:" + server.getLocalPort()), "token");
      client.limitReadTimeout(() -> 5_000);

      assertThatThrownBy(() -> client.uploadFile("POST", "/v1/files", file))
          .isInstanceOf(FileSystemException.class)
          .hasMessageContaining("changed");
      assertThat(receivedBytes.get()).isLessThan(FILE_BYTES);
    }
  }

  /** Returns the length of the request's body. */
  private static long receiveAfterChange(ServerSocket server, Path file, long newLength)
      throws IOException {
    try (Socket socket = server.accept()) {
      InputStream input = socket.getInputStream();
      for (int lastBytes = 0; lastBytes != 0x0d0a0d0a; ) {
        lastBytes = lastBytes << Byte.SIZE | input.readNBytes(1)[0];
      }
      writeLastByte(file, newLength);
      return input.transferTo(OutputStream.nullOutputStream());
    }
  }

  private static void writeLastByte(Path file, long length) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.setLength(length);
      output.seek(length - 1);
      output.write(1);
    }
  }
}
