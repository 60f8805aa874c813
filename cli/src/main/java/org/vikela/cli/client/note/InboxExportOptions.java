package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.cli.client.Downloads;
import org.vikela.cli.client.Terminal;
import org.vikela.core.message.NoteLock;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.KeyFile;
import picocli.CommandLine.Option;

/** The options of {@code inbox} that write the archive. */
final class InboxExportOptions {
  @Option(
      names = "--export",
      required = true,
      paramLabel = "FILE",
      description = "Write all received and sent notes to a new zip file, which is not encrypted.")
  private Path archiveFile;

  @Option(
      names = "--program-key",
      paramLabel = "FILE",
      description = "The program.key, which --export needs if the handset is revoked.")
  private @Nullable Path programKeyFile;

  void exportArchive(ClientCommand command, DeviceClient client) throws IOException {
    String query = "";
    if (programKeyFile != null) {
      JsonNode status = client.getJson("/v1/status");
      byte[] permit =
          NoteLock.signPermit(
              KeyFile.readKeys(programKeyFile),
              status.path("device_id").asText(),
              status.path("incarnation").asLong());
      query = "?permit=" + HexFormat.of().formatHex(permit);
    }
    Downloads.downloadNewFile(client, "/v1/archive" + query, "--export", archiveFile);
    command.printResult(
        Json.createObject()
            .put("path", archiveFile.toString())
            .put("size_bytes", Files.size(archiveFile)),
        result ->
            "Wrote " + archiveFile + " (" + Terminal.formatBytes(result.path("size_bytes")) + ").");
  }
}
