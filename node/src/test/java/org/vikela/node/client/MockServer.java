package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOFunction;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** A loopback server that records its requests, and answers as a test decides. */
final class MockServer implements BeforeEachCallback, AfterEachCallback {
  /** A request whose {@code body} has one character for each byte. */
  record Call(String method, String path, Headers headers, String body) {
    String getHeader(String name) {
      return Objects.requireNonNullElse(headers.getFirst(name), "");
    }
  }

  record Answer(int status, Map<String, String> headers, String body) {
    Answer(int status) {
      this(status, Map.of(), "");
    }
  }

  final List<Call> calls = new CopyOnWriteArrayList<>();
  volatile IOFunction<Call, Answer> responder = call -> new Answer(204);
  private HttpServer server;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    server = HttpServer.create(TestProgram.FREE_PORT, 0);
    server.createContext("/", this::answerRequest);
    server.start();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    server.stop(0);
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  RecordsClient createClient(String userInfo, String path) {
    return new RecordsClient(
        "http://" + userInfo + "127.0.0.1:" + server.getAddress().getPort() + path,
        "AUTHORIZATION",
        Map.of());
  }

  /**
   * Forwards the inbox of {@code node} as one run of the command would, and closes {@code system}.
   */
  static void forwardInbox(TestNode node, Path cursorFile, RecordsSystem system)
      throws IOException, InterruptedException {
    forwardInbox(node, cursorFile, system, line -> {});
  }

  /** Passes the forwarder's notices and printed entries to {@code log}. */
  static void forwardInbox(
      TestNode node, Path cursorFile, RecordsSystem system, Consumer<String> log)
      throws IOException, InterruptedException {
    Retrier retrier = new Retrier(Duration.ZERO, log);
    try (system;
        Forwarder forwarder =
            new Forwarder(
                node.client(),
                system,
                cursorFile,
                0,
                retrier,
                entry -> log.accept(entry.toString()))) {
      forwarder.forwardAvailable();
    }
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    Call call =
        new Call(
            exchange.getRequestMethod(),
            exchange.getRequestURI().toString(),
            exchange.getRequestHeaders(),
            new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.ISO_8859_1));
    calls.add(call);
    Answer answer = responder.apply(call);
    byte[] body = answer.body().getBytes(UTF_8);
    answer.headers().forEach(exchange.getResponseHeaders()::set);
    exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
    if (body.length > 0) {
      exchange.getResponseBody().write(body);
    }
    exchange.close();
  }
}
