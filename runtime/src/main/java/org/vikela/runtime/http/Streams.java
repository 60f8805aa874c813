package org.vikela.runtime.http;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;

/** Bounded reads, which Android's {@link InputStream} has only from API 33. */
public final class Streams {
  private Streams() {}

  /** Reads until it has {@code maxBytes} or {@code input} ends, and leaves {@code input} open. */
  public static byte[] readBytes(InputStream input, int maxBytes) throws IOException {
    return IOUtils.toByteArray(
        BoundedInputStream.builder().setInputStream(input).setMaxCount(maxBytes).get());
  }
}
