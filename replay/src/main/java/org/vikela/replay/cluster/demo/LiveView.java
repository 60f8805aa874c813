package org.vikela.replay.cluster.demo;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.vikela.scenario.Contact;

/**
 * A page that shows contacts and copies as they move. Its path is secret, since it links to apps.
 */
public final class LiveView implements AutoCloseable {
  private static final int NOTE_COUNT = 12;
  private static final int STATUS_OK = 200;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** A device on the map; {@code appUrl} opens its web app. */
  public record DeviceView(String id, String village, String role, String appUrl) {}

  private record State(
      long presentMicros,
      List<DeviceView> devices,
      List<List<Integer>> contacts,
      List<NoteView> notes) {}

  private record NoteView(String id, List<NoteTracker.Step> steps, Map<Integer, Integer> tokens) {}

  private final List<Contact> contacts;
  private final List<DeviceView> devices;
  private final NoteTracker tracker;
  private final LongSupplier presentMicros;
  private final HttpServer server;
  private final String path = "/" + UUID.randomUUID() + "/";

  /** Starts serving on a free loopback port. */
  public LiveView(
      List<Contact> contacts,
      List<DeviceView> devices,
      NoteTracker tracker,
      LongSupplier presentMicros)
      throws IOException {
    this.contacts = contacts;
    this.devices = devices;
    this.tracker = tracker;
    this.presentMicros = presentMicros;
    byte[] page;
    try (InputStream resource =
        Objects.requireNonNull(LiveView.class.getResourceAsStream("live.html"))) {
      page = resource.readAllBytes();
    }
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(path, exchange -> sendBody(exchange, "text/html; charset=utf-8", page));
    server.createContext(
        path + "state",
        exchange -> sendBody(exchange, "application/json", MAPPER.writeValueAsBytes(readState())));
    server.start();
  }

  public String getUrl() {
    InetSocketAddress address = server.getAddress();
    return "http://" + address.getAddress().getHostAddress() + ":" + address.getPort() + path;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private State readState() {
    long timeMicros = presentMicros.getAsLong();
    List<NoteTracker.NoteProgress> trackedNotes = tracker.listProgress();
    return new State(
        timeMicros,
        devices,
        contacts.stream()
            .filter(
                contact -> contact.startMicros() <= timeMicros && timeMicros < contact.endMicros())
            .map(contact -> List.of(contact.deviceA(), contact.deviceB()))
            .toList(),
        trackedNotes.stream()
            .skip(Math.max(0, trackedNotes.size() - NOTE_COUNT))
            .map(
                note ->
                    new NoteView(Long.toHexString(note.messageId()), note.steps(), note.tokens()))
            .toList());
  }

  private static void sendBody(HttpExchange exchange, String contentType, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", contentType);
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.getResponseHeaders().set("Referrer-Policy", "no-referrer");
      exchange.sendResponseHeaders(STATUS_OK, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
