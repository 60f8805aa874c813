package org.vikela.runtime.server;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import org.apache.hc.core5.http.impl.io.SocketHolder;

/**
 * A socket that tells how long its read or write has blocked; writes have no timeout of their own.
 */
final class TimedSocket extends SocketHolder {
  /** Each thread keeps a native buffer as large as its largest read or write. */
  private static final int MAX_TRANSFER_BYTES = 32 << 10;

  private volatile long startNanos;
  private volatile boolean blocked;

  TimedSocket(Socket socket) {
    super(socket);
  }

  /** Returns 0 if no read or write is in progress. Thread-safe. */
  long getBlockedNanos() {
    return blocked ? System.nanoTime() - startNanos : 0;
  }

  @Override
  protected InputStream getInputStream(Socket socket) throws IOException {
    return new FilterInputStream(socket.getInputStream()) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        startBlocking();
        int byteCount = in.read(bytes, offset, Math.min(length, MAX_TRANSFER_BYTES));
        stopBlocking();
        return byteCount;
      }
    };
  }

  @Override
  protected OutputStream getOutputStream(Socket socket) throws IOException {
    return new FilterOutputStream(socket.getOutputStream()) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int written = 0; written < length; written += MAX_TRANSFER_BYTES) {
          startBlocking();
          out.write(bytes, offset + written, Math.min(length - written, MAX_TRANSFER_BYTES));
        }
        stopBlocking();
      }
    };
  }

  void startBlocking() {
    startNanos = System.nanoTime();
    blocked = true;
  }

  void stopBlocking() {
    blocked = false;
  }
}
