package org.vikela.runtime.radio;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.vikela.core.platform.Bearer;

/** A reliable, ordered byte stream in each direction. Closing it ends blocked reads and writes. */
public interface ByteStream extends Closeable {
  /** Returns the input, whose reads fail after {@code timeoutMicros} without a byte. */
  InputStream openInput(long timeoutMicros) throws IOException;

  OutputStream openOutput() throws IOException;

  /** Ends the peer's input after the bytes written so far. */
  void shutdownOutput() throws IOException;

  Bearer getBearer();

  /** Returns false while the peer may still refuse the link. */
  default boolean isAccepted() {
    return true;
  }

  /** Returns whether the stream joins two sites. */
  default boolean isUplink() {
    return false;
  }

  /** Returns the silence after which the link is lost, given the radio's {@code defaultMicros}. */
  default long getTimeoutMicros(long defaultMicros) {
    return defaultMicros;
  }
}
