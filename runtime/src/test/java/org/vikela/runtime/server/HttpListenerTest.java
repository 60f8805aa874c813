package org.vikela.runtime.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.runtime.driver.ChangeSignal;
import org.vikela.runtime.http.Credentials;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Route;
import org.vikela.runtime.http.Status;

class HttpListenerTest {
  private final CountDownLatch endlessBodyEnded = new CountDownLatch(1);
  private HttpListener listener;
  private Socket client;

  @BeforeEach
  void startListener() throws IOException {
    Dispatcher dispatcher =
        new Dispatcher(
            List.of(
                new Route(
                    "POST",
                    "/echo",
                    request -> true,
                    request -> Response.fromBytes(Status.OK, "text/plain", request.readBody(100))),
                createStreamRoute("/endless", this::writeEndlessly),
                createStreamRoute(
                    "/failing",
                    output -> {
                      output.write('x');
                      throw new IOException("the store is unreadable");
                    })));
    dispatcher.addTarget(
        new Request.Target("", new Credentials("token"), null, new ChangeSignal()));
    InetAddress loopback = InetAddress.getLoopbackAddress();
    listener =
        new HttpListener(new InetSocketAddress(loopback, 0), dispatcher, Duration.ofSeconds(2));
    client = new Socket(loopback, listener.getAddress().getPort());
    client.setSoTimeout(60_000);
  }

  @AfterEach
  void closeSockets() throws IOException {
    client.close();
    listener.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "POST /ec", "POST /echo HTTP/1.1\r\nContent-Length: 9\r\n\r\nabc"})
  void closesTheConnectionOfAClientThatStopsSending(String request) throws IOException {
    assertThat(sendRequest(request)).isEmpty();
  }

  @Test
  void endsTheResponseToAClientThatStopsReading() throws Exception {
    client.getOutputStream().write("GET /endless HTTP/1.1\r\n\r\n".getBytes(UTF_8));

    assertThat(endlessBodyEnded.await(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void failedBodyHasNoFinalChunk() throws IOException {
    assertThat(sendRequest("GET /failing HTTP/1.1\r\n\r\n")).endsWith("\r\n1\r\nx\r\n");
  }

  @Test
  void servesPipelinedChunkedAndExpectingRequests() throws IOException {
    String responses =
        sendRequest(
            "POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\nfirst"
                + "POST /echo HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
                + "6\r\nsecond\r\n0\r\n\r\n");

    assertThat(responses)
        .containsSubsequence("100 Continue", "200 OK", "first", "200 OK", "second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hello\r\n\r\n", "POST /echo HTTP/1.1\r\nContent-Length: x\r\n\r\n"})
  void answersInvalidHttpWithProblemDetails(String request) throws IOException {
    assertThat(sendRequest(request)).contains("400 Bad Request", "not valid HTTP/1.1");
  }

  private String sendRequest(String request) throws IOException {
    client.getOutputStream().write(request.getBytes(UTF_8));
    return new String(client.getInputStream().readAllBytes(), UTF_8);
  }

  private void writeEndlessly(OutputStream output) throws IOException {
    try {
      while (true) {
        output.write(new byte[1 << 16]);
      }
    } finally {
      endlessBodyEnded.countDown();
    }
  }

  private static Route createStreamRoute(String path, Response.Body body) {
    return new Route(
        "GET",
        path,
        request -> true,
        request -> new Response(Status.OK, Response.UNKNOWN_LENGTH, body));
  }
}
