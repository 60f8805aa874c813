package org.vikela.cli.blackbox.log;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A file of JSON lines that survives a kill of its writer. Thread-safe. */
public final class EventLog implements Closeable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  static {
    MAPPER.registerSubtypes(Event.class.getPermittedSubclasses());
  }

  private final RandomAccessFile output;

  /** Opens {@code file} for appending after its last complete line. */
  public EventLog(Path file) throws IOException {
    output = new RandomAccessFile(file.toFile(), "rw");
    output.setLength(readCompleteLines(file).getBytes(StandardCharsets.UTF_8).length);
    output.seek(output.length());
  }

  public static List<Event> readEvents(Path file) throws IOException {
    return MAPPER.readerFor(Event.class).<Event>readValues(readCompleteLines(file)).readAll();
  }

  public static List<Event> readEvents(List<Path> files) throws IOException {
    List<Event> events = new ArrayList<>();
    for (Path file : files) {
      events.addAll(readEvents(file));
    }
    return events;
  }

  public static <T> List<T> selectEvents(List<Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public synchronized void appendEvent(Event event) {
    try {
      output.write((MAPPER.writeValueAsString(event) + "\n").getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private static String readCompleteLines(Path file) throws IOException {
    String text = Files.readString(file);
    return text.substring(0, text.lastIndexOf('\n') + 1);
  }
}
