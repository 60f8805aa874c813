package org.vikela.runtime.http;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A method and path, with the check that a request must pass and its handler.
 *
 * @param path relative to the device's URL; a segment in braces is a parameter
 */
public record Route(String method, String path, Predicate<Request> authorizer, Handler handler) {
  /** Answers a request, or throws an {@link HttpException}. */
  public interface Handler {
    Response handleRequest(Request request) throws IOException;
  }

  /** Creates a route that needs the bearer token. */
  public Route(String method, String path, Handler handler) {
    this(method, path, Request::hasBearerToken, handler);
  }

  /** Returns the path's parameters if {@code requestPath} matches it. */
  public Optional<Map<String, String>> matchPath(String requestPath) {
    String[] expected = path.split("/", -1);
    String[] actual = requestPath.split("/", -1);
    if (expected.length != actual.length) {
      return Optional.empty();
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < expected.length; index++) {
      String segment = expected[index];
      if (segment.startsWith("{")) {
        parameters.put(segment.substring(1, segment.length() - 1), actual[index]);
      } else if (!segment.equals(actual[index])) {
        return Optional.empty();
      }
    }
    return Optional.of(parameters);
  }
}
