package org.vikela.runtime.server;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.message.BasicClassicHttpResponse;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.http.protocol.DefaultHttpProcessor;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.http.protocol.HttpProcessor;
import org.apache.hc.core5.http.protocol.ResponseConnControl;
import org.apache.hc.core5.http.protocol.ResponseContent;
import org.apache.hc.core5.http.protocol.ResponseDate;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.http.Exchange;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Response;

/** One client's HTTP/1.1 connection. */
final class HttpConnection extends DefaultBHttpServerConnection {
  private static final Http1Config LIMITS =
      Http1Config.custom()
          .setBufferSize(4096)
          .setChunkSizeHint(8192)
          .setMaxLineLength(16 << 10)
          .setMaxHeaderCount(64)
          .build();
  private static final HttpProcessor FRAMING_HEADERS =
      new DefaultHttpProcessor(
          new ResponseDate(), new ResponseContent(), new ResponseConnControl());
  private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TimedSocket socket;
  private final Dispatcher dispatcher;
  private final HeapBudget heapBudget;

  HttpConnection(Socket socket, Dispatcher dispatcher, HeapBudget heapBudget) {
    super("http", LIMITS);
    this.socket = new TimedSocket(socket);
    this.dispatcher = dispatcher;
    this.heapBudget = heapBudget;
  }

  /** Returns null if none of {@code connections} has stalled for more than {@code minNanos}. */
  static @Nullable HttpConnection findLongestStalled(
      Collection<HttpConnection> connections, long minNanos) {
    HttpConnection longest = null;
    long longestNanos = minNanos;
    for (HttpConnection connection : connections) {
      long stalledNanos = connection.getStalledNanos();
      if (stalledNanos > longestNanos) {
        longest = connection;
        longestNanos = stalledNanos;
      }
    }
    return longest;
  }

  /**
   * Returns how long the connection has been waiting for its client or for heap, or 0. Thread-safe.
   */
  long getStalledNanos() {
    return socket.getBlockedNanos();
  }

  /** Closes the socket without ending the response in progress. Thread-safe. */
  void abortConnection() {
    IOUtils.closeQuietly(socket.getSocket());
  }

  boolean isAborted() {
    return socket.getSocket().isClosed();
  }

  /** Answers requests until the connection cannot be reused. */
  void serveRequests() throws IOException {
    socket.getSocket().setTcpNoDelay(true);
    bind(socket);
    try {
      boolean reusable = true;
      while (reusable) {
        reusable = serveRequest(HttpCoreContext.create());
      }
    } catch (org.apache.hc.core5.http.HttpException e) {
      throw new IOException(e);
    } finally {
      heapBudget.releaseBytes(this);
    }
  }

  private boolean serveRequest(HttpCoreContext context)
      throws IOException, org.apache.hc.core5.http.HttpException {
    ClassicHttpRequest request;
    try {
      request = receiveRequestHeader();
      if (request == null) {
        return false;
      }
      receiveRequestEntity(request);
    } catch (org.apache.hc.core5.http.HttpException e) {
      String detail = "the request is not valid HTTP/1.1: " + e.getMessage();
      sendResponse("GET", HttpException.createBadRequest(detail).toResponse(), context);
      return false;
    }
    context.setRequest(request);
    context.setProtocolVersion(request.getVersion());
    if (request.containsHeader("Expect")) {
      sendResponseHeader(new BasicClassicHttpResponse(HttpStatus.SC_CONTINUE));
      flush();
    }
    Exchange exchange = new Exchange(request, this::reserveHeap);
    ClassicHttpResponse response =
        sendResponse(request.getMethod(), dispatcher.handleExchange(exchange), context);
    heapBudget.releaseBytes(this);
    return drainBody(exchange.getRequestBody())
        && DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, response, context);
  }

  private void reserveHeap(long byteCount) throws IOException {
    socket.startBlocking();
    heapBudget.reserveBytes(this, byteCount);
    socket.stopBlocking();
  }

  private ClassicHttpResponse sendResponse(String method, Response answer, HttpCoreContext context)
      throws IOException, org.apache.hc.core5.http.HttpException {
    ClassicHttpResponse response = answer.toMessage(this::abortConnection);
    FRAMING_HEADERS.process(response, response.getEntity(), context);
    sendResponseHeader(response);
    if (MessageSupport.canResponseHaveBody(method, response)) {
      sendResponseEntity(response);
    }
    flush();
    return response;
  }

  /**
   * Returns whether the body ended. Many clients read no response, a refusal included, before they
   * have sent their whole body.
   */
  private static boolean drainBody(InputStream body) throws IOException {
    long deadlineNanos = System.nanoTime() + MAX_DRAIN_NANOS;
    byte[] buffer = new byte[LIMITS.getBufferSize()];
    while (System.nanoTime() - deadlineNanos < 0) {
      if (body.read(buffer) < 0) {
        return true;
      }
    }
    return false;
  }
}
