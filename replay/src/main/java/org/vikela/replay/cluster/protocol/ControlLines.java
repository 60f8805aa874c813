package org.vikela.replay.cluster.protocol;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.function.Consumer;
import org.vikela.replay.cluster.transport.RecordCodec;

/** {@link Control} messages as marked lines, which a JVM's own output cannot corrupt. */
public final class ControlLines {
  private static final String PREFIX = "vikela-control ";
  private static final RecordCodec<Control> CODEC = new RecordCodec<>(Control.class);

  private ControlLines() {}

  public static void writeMessage(OutputStream stream, Control message) throws IOException {
    String line = PREFIX + Base64.getEncoder().encodeToString(CODEC.encode(message)) + ";\n";
    stream.write(line.getBytes(StandardCharsets.US_ASCII));
    stream.flush();
  }

  /** Reads until the end of {@code stream}, and drops a message that a kill cut short. */
  public static void readMessages(
      InputStream stream, Consumer<Control> messageHandler, Consumer<String> textHandler)
      throws IOException {
    BufferedReader reader =
        new BufferedReader(new InputStreamReader(stream, StandardCharsets.UTF_8));
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      if (!line.startsWith(PREFIX)) {
        textHandler.accept(line);
      } else if (line.endsWith(";")) {
        String encoded = line.substring(PREFIX.length(), line.length() - 1);
        messageHandler.accept(CODEC.decode(Base64.getDecoder().decode(encoded)));
      }
    }
  }
}
