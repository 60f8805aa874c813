package org.vikela.node.app;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** A proxy between the browser and a node. Its port outlasts a restart of the node. */
final class FaultProxy implements BeforeEachCallback, AfterEachCallback {
  private static final List<String> REQUEST_HEADERS =
      List.of("Authorization", "Content-Type", "Idempotency-Key");

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final CountDownLatch released = new CountDownLatch(1);
  private HttpServer server;
  private volatile String nodeUrl;
  private volatile String lostPattern = "";
  private volatile String heldPattern = "";
  private volatile String droppedPattern = "";
  private volatile String failedPattern = "";
  private volatile int failureStatus;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    server = HttpServer.create(TestProgram.FREE_PORT, 0);
    server.createContext("/", this::forwardRequest);
    server.setExecutor(executor);
    server.start();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    if (server != null) {
      server.stop(0);
    }
    executor.shutdownNow();
  }

  /** Forwards to {@code node} from now on, and returns the URL of its app through the proxy. */
  String connectNode(TestNode node) throws IOException {
    nodeUrl = node.client().getBaseUrl();
    return node.node()
        .getEndpoint()
        .getAppUrl()
        .replace(nodeUrl, "http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Holds each request whose "METHOD PATH" matches {@code pattern}, until they are released. */
  void holdRequests(String pattern) {
    heldPattern = pattern;
  }

  /** Closes the connection of each call that matches {@code pattern}, before the node gets it. */
  void dropRequests(String pattern) {
    lostPattern = pattern;
  }

  void releaseRequests() {
    released.countDown();
  }

  /** Closes the connection of each matching request after the node has answered it. */
  void dropAnswers(String pattern) {
    droppedPattern = pattern;
  }

  /** Answers each matching request with {@code status} after the node has answered it. */
  void replaceAnswers(String pattern, int status) {
    failureStatus = status;
    failedPattern = pattern;
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String call = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (call.matches(lostPattern)) {
        return;
      } else if (call.matches(heldPattern)) {
        released.await();
      }
      String[] headers =
          REQUEST_HEADERS.stream()
              .filter(exchange.getRequestHeaders()::containsKey)
              .flatMap(name -> Stream.of(name, exchange.getRequestHeaders().getFirst(name)))
              .toArray(String[]::new);
      Reply reply =
          Reply.sendRequest(
              exchange.getRequestMethod(),
              nodeUrl + exchange.getRequestURI(),
              HttpRequest.BodyPublishers.ofByteArray(body),
              headers);
      if (call.matches(failedPattern)) {
        exchange.getResponseHeaders().set("Connection", "close");
        exchange.sendResponseHeaders(failureStatus, -1);
      } else if (!call.matches(droppedPattern)) {
        reply.response().headers().map().forEach(exchange.getResponseHeaders()::put);
        exchange.getResponseHeaders().remove("Transfer-Encoding");
        // A browser silently repeats a request whose reused connection closes.
        exchange.getResponseHeaders().set("Connection", "close");
        exchange.sendResponseHeaders(
            reply.getStatus(), reply.getBytes().length == 0 ? -1 : reply.getBytes().length);
        exchange.getResponseBody().write(reply.getBytes());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
