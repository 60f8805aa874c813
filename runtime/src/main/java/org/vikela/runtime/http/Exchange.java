package org.vikela.runtime.http;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.EmptyInputStream;
import org.jspecify.annotations.Nullable;

/** A received HTTP request, before its device and route are known. */
public record Exchange(ClassicHttpRequest message) {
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

  private String[] splitTarget() {
    return message.getPath().split("\\?", 2);
  }
}
