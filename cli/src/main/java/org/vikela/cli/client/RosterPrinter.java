package org.vikela.cli.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;

/** Prints a device's roster as it arrives, so that its length does not limit the command. */
record RosterPrinter(ClientCommand command) {
  /** A longer roster is printed as several tables, each with its own column widths. */
  private static final int MAX_TABLE_ROWS = 5_000;

  private static final ObjectReader VALUE_READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /**
   * Prints the roster with no final line break, and returns the fields that precede its devices.
   */
  JsonNode printRoster(DeviceClient client) throws IOException {
    try (JsonParser parser = client.openJson("/v1/roster")) {
      ObjectNode header = Json.createObject();
      parser.nextToken();
      while (parser.nextValue() != JsonToken.START_ARRAY
          || !"devices".equals(parser.currentName())) {
        if (parser.currentName() == null) {
          throw new IOException("the response to /v1/roster has no 'devices' array");
        }
        header.set(parser.currentName(), VALUE_READER.readTree(parser));
      }
      if (command.isJson()) {
        printJson(header, parser);
      } else {
        printTables(parser);
      }
      return header;
    }
  }

  private void printJson(ObjectNode header, JsonParser devices) throws IOException {
    String suffix = "]}";
    String emptyRoster = header.deepCopy().set("devices", header.arrayNode()).toString();
    command.printText(emptyRoster.substring(0, emptyRoster.length() - suffix.length()));
    for (String separator = ""; devices.nextToken() == JsonToken.START_OBJECT; separator = ",") {
      command.printText(separator + VALUE_READER.readTree(devices));
    }
    command.printText(suffix);
  }

  private void printTables(JsonParser devices) throws IOException {
    ObjectNode table = Json.createObject();
    ArrayNode rows = table.putArray("devices");
    while (devices.nextToken() == JsonToken.START_OBJECT) {
      if (rows.size() == MAX_TABLE_ROWS) {
        command.printText(Terminal.escapeControls(Terminal.formatRoster(table)) + "\n\n");
        rows.removeAll();
      }
      rows.add(VALUE_READER.<JsonNode>readTree(devices));
    }
    command.printText(Terminal.escapeControls(Terminal.formatRoster(table)));
  }
}
