package org.vikela.cli.device;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.vikela.core.file.FileInspector;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.message.MessageInspector;
import org.vikela.core.message.api.CopyHeader;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.platform.StoreReader;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.ReadOnlyStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code inspect} command. */
@Command(
    name = "inspect",
    description = "Print as JSON what a stopped or frozen device's flash holds. Read-only.",
    footerHeading = "%nExample:%n",
    footer = "  vikela inspect devices/amina")
public final class InspectCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DATA_DIRECTORY", description = "The device's data directory.")
  private Path dataDirectory;

  @Override
  public Integer call() throws IOException {
    ObjectNode json = Json.createObject();
    ArrayNode messages = json.putArray("messages");
    ArrayNode files = json.putArray("files");
    try (ReadOnlyStore recovered =
        new DataDirectory(dataDirectory).openReadOnlyStore(JdbcConnection.PORTS)) {
      StoreReader store = recovered.getReader();
      Map<Long, CopyHeader> headers = MessageInspector.readHeaders(store);
      for (StoredCopy copy : MessageInspector.listCopies(store)) {
        ObjectNode message =
            messages
                .addObject()
                .put("message_id", MessageIds.format(copy.messageId()))
                .put("tokens", copy.tokenCount());
        CopyHeader header = headers.get(copy.messageId());
        if (header != null) {
          message
              .putObject("header")
              .put("sender_index", header.senderIndex())
              .put("incarnation", header.senderIncarnation())
              .put("destination_index", header.destinationIndex())
              .put("sequence", header.sequence())
              .put("fragment", header.fragment());
        }
      }
      for (StoredFile file : FileInspector.listFiles(store)) {
        files
            .addObject()
            .put("sha256", file.id().toHex())
            .put("complete", file.complete())
            .put("custody", file.custody());
      }
    }
    spec.commandLine().getOut().println(json);
    return 0;
  }
}
