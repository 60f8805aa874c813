package org.vikela.cli.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.device.InspectCommand;
import picocli.CommandLine;

/** Runs {@code vikela inspect} in this JVM: a process for each device would prolong a freeze. */
final class FlashInspector {
  private FlashInspector() {}

  /** Inspects every device of {@code cluster}, the content of a {@code cluster.json}. */
  static Map<String, Event.Flash> inspectDevices(JsonNode cluster) {
    return List.copyOf(cluster.required("devices").properties()).parallelStream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                device -> inspectDirectory(device.getValue().required("data_directory").asText())));
  }

  private static Event.Flash inspectDirectory(String dataDirectory) {
    StringWriter output = new StringWriter();
    int exitStatus =
        new CommandLine(new InspectCommand())
            .setOut(new PrintWriter(output))
            .execute(dataDirectory);
    assertThat(exitStatus).as("exit status of inspect %s", dataDirectory).isZero();
    JsonNode json;
    try {
      json = RecordingClient.MAPPER.readTree(output.toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<String, Integer> tokensByMessageId = new HashMap<>();
    Map<String, Event.CopyHeader> headersByMessageId = new HashMap<>();
    for (JsonNode copy : json.required("messages")) {
      String messageId = copy.required("message_id").asText();
      tokensByMessageId.merge(messageId, copy.required("tokens").asInt(), Integer::sum);
      if (copy.has("header")) {
        headersByMessageId.put(messageId, parseHeader(copy.required("header")));
      }
    }
    Set<String> completeFiles =
        json.required("files")
            .valueStream()
            .filter(file -> file.required("complete").asBoolean())
            .map(file -> file.required("sha256").asText())
            .collect(Collectors.toSet());
    return new Event.Flash(tokensByMessageId, headersByMessageId, completeFiles);
  }

  private static Event.CopyHeader parseHeader(JsonNode header) {
    return new Event.CopyHeader(
        header.required("sender_index").asInt(),
        header.required("incarnation").asLong(),
        header.required("destination_index").asInt(),
        header.required("sequence").asLong());
  }
}
