package org.vikela.runtime.server;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Route;
import org.vikela.runtime.http.Status;

/** Selects a request's device and route, authorizes it, and turns failures into problem details. */
final class Dispatcher implements HttpHandler {
  static final String DEVICE_PATH_PREFIX = "/devices/";

  private static final Pattern BASE_PATH = Pattern.compile(DEVICE_PATH_PREFIX + "\\d+");
  private static final Duration MAX_DRAIN_TIME = Duration.ofSeconds(10);
  private static final int DRAIN_BUFFER_BYTES = 8192;
  private static final Map<String, String> SECURITY_HEADERS =
      Map.of(
          "Content-Security-Policy",
              "default-src 'self'; object-src 'none'; base-uri 'none'; form-action 'none';"
                  + " frame-ancestors 'none'; require-trusted-types-for 'script'",
          "Cross-Origin-Resource-Policy", "same-origin",
          "X-Content-Type-Options", "nosniff",
          "Referrer-Policy", "same-origin",
          "Cache-Control", "no-store");

  private final List<Route> routes;
  private final Map<String, Request.Target> targetsByBasePath = new ConcurrentHashMap<>();

  Dispatcher(List<Route> routes) {
    this.routes = routes;
  }

  void addTarget(Request.Target target) {
    targetsByBasePath.put(target.basePath(), target);
  }

  /** On an exception the server cuts the connection, where closing would end the body normally. */
  @Override
  public void handle(HttpExchange exchange) throws IOException {
    SECURITY_HEADERS.forEach(exchange.getResponseHeaders()::set);
    Response response;
    try {
      response = dispatchRequest(exchange);
    } catch (RuntimeException e) {
      response = HttpException.fromFailure(e).toResponse();
    }
    if (response.sendTo(exchange)) {
      drainBody(exchange.getRequestBody());
    }
    exchange.close();
  }

  private Response dispatchRequest(HttpExchange exchange) throws IOException {
    requireSameOrigin(exchange.getRequestHeaders());
    String path = exchange.getRequestURI().getRawPath();
    Matcher matcher = BASE_PATH.matcher(path);
    Request.Target target = targetsByBasePath.get(matcher.lookingAt() ? matcher.group() : "");
    if (target == null) {
      // A restarting host listens before it has added all of its devices.
      throw new HttpException(
          matcher.lookingAt() || targetsByBasePath.isEmpty()
              ? Status.SERVICE_UNAVAILABLE
              : Status.NOT_FOUND,
          "no device is served under this path");
    }
    String method =
        exchange.getRequestMethod().equals("HEAD") ? "GET" : exchange.getRequestMethod();
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Optional<Map<String, String>> parameters =
          route.matchPath(path.substring(target.basePath().length()));
      if (parameters.isPresent()) {
        if (route.method().equals(method)) {
          return runRoute(route, new Request(exchange, target, parameters.get()));
        }
        allowedMethods.add(route.method());
      }
    }
    if (allowedMethods.isEmpty()) {
      throw new HttpException(Status.NOT_FOUND, "unknown path; /openapi.yaml lists the calls");
    }
    return new HttpException(
            Status.METHOD_NOT_ALLOWED, "the method must be one of " + allowedMethods)
        .toResponse()
        .setHeader("Allow", String.join(", ", allowedMethods));
  }

  private static Response runRoute(Route route, Request request) throws IOException {
    if (!route.authorizer().test(request)) {
      return new HttpException(
              Status.UNAUTHORIZED,
              "the Authorization header must be 'Bearer TOKEN' with this device's token")
          .toResponse()
          .setHeader("WWW-Authenticate", "Bearer");
    }
    return route.handler().handleRequest(request);
  }

  private static void requireSameOrigin(Headers headers) {
    String origin = headers.getFirst("Origin");
    if (origin != null && !origin.replaceFirst("^https?://", "").equals(headers.getFirst("Host"))) {
      throw new HttpException(Status.FORBIDDEN, "a page from another Origin may not call this API");
    }
  }

  /** Many clients read no response, a refusal included, before they have sent their whole body. */
  private static void drainBody(InputStream body) throws IOException {
    long deadlineNanos = System.nanoTime() + MAX_DRAIN_TIME.toNanos();
    byte[] buffer = new byte[DRAIN_BUFFER_BYTES];
    int length = 0;
    while (length >= 0 && System.nanoTime() - deadlineNanos < 0) {
      length = body.read(buffer);
    }
  }
}
