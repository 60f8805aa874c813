package org.vikela.runtime.http;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Optional;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.EmptyInputStream;
import org.jspecify.annotations.Nullable;

/** A received HTTP request, before its device and route are known. */
public record Exchange(ClassicHttpRequest message, HeapAccount heap) {
  /** A body of up to this length, such as a typical note, never waits for heap. */
  private static final int UNRESERVED_BODY_BYTES = 4 << 10;

  /** The connection's share of the heap that the server allows for bodies. */
  public interface HeapAccount {
    /**
     * Waits until the exchange may hold {@code byteCount} bytes in all, until its response ends.
     */
    void reserveBytes(long byteCount) throws IOException;
  }

  public String getRawPath() {
    return splitTarget()[0];
  }

  public @Nullable String getRawQuery() {
    String[] parts = splitTarget();
    return parts.length > 1 ? parts[1] : null;
  }

  public Optional<String> findHeader(String name) {
    return Optional.ofNullable(message.getFirstHeader(name)).map(Header::getValue);
  }

  /** Returns the unread part of the body. Closing it does not wait for the client. */
  public InputStream getRequestBody() throws IOException {
    HttpEntity entity = message.getEntity();
    return new FilterInputStream(entity == null ? EmptyInputStream.INSTANCE : entity.getContent()) {
      @Override
      public void close() {}
    };
  }

  /**
   * Returns the body to a reader that holds up to {@code heapBytes} for it. They are reserved only
   * once the body has started to arrive, so a silent client takes none.
   */
  public InputStream openBufferedBody(long heapBytes) throws IOException {
    InputStream body = getRequestBody();
    byte[] start = Streams.readBytes(body, UNRESERVED_BODY_BYTES + 1);
    if (start.length > UNRESERVED_BODY_BYTES) {
      heap.reserveBytes(heapBytes);
    }
    return new SequenceInputStream(new ByteArrayInputStream(start), body);
  }

  private String[] splitTarget() {
    return message.getPath().split("\\?", 2);
  }
}
