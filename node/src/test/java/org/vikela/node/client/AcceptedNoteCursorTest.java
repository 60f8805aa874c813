package org.vikela.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.DurableFiles;

/** Cursor clients start before, during and after the quarantine of a note that is accepted. */
class AcceptedNoteCursorTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  private final List<Client> clients = new ArrayList<>();
  private TestNode clinic;

  /** Reads the inbox twice: by the rules in the manual of 0.5.0, and with {@link InboxReader}. */
  private final class Client {
    private final Map<Long, Long> indexesByEpoch = new HashMap<>();
    private final Set<Long> messageIndexes = new HashSet<>();
    private final InboxCursor cursor = new InboxCursor(null, 0);
    private String position = "";
    private int release050Count;
    private int readerCount;

    Client() throws IOException {}

    void readInbox() throws Exception {
      for (JsonNode entry : clinic.client().getJson("/v1/inbox" + position).path("entries")) {
        long index = entry.path("index").asLong();
        long epoch = entry.path("device_epoch").asLong();
        position = "?after=" + index + "&after_epoch=" + epoch;
        if (index > indexesByEpoch.getOrDefault(epoch, 0L)) {
          indexesByEpoch.put(epoch, index);
          if (isMessage(entry) && !isRepair(entry.path("accepted_from").asLong())) {
            messageIndexes.add(index);
            release050Count++;
          }
        }
      }
      new InboxReader(clinic.client(), cursor, entry -> readerCount += isMessage(entry) ? 1 : 0)
          .readAvailable();
    }

    private boolean isRepair(long earlierIndex) throws IOException {
      if (!messageIndexes.contains(earlierIndex)) {
        return false;
      }
      JsonNode earlier = clinic.client().getJson("/v1/inbox/" + earlierIndex);
      return earlier.path("kind").asText().equals("gap") && Post.isDamaged(earlier);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyClientGetsAnAcceptedNoteOnce(boolean listedInQuarantine) throws Exception {
    deliverNote();
    addClient();
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    if (listedInQuarantine) {
      addClient();
    }

    acceptNote();

    assertThat(clients).allMatch(client -> client.release050Count == 1, "0.5.0's rules");
    assertThat(clients).allMatch(client -> client.readerCount == 1, "the present rules");
  }

  /**
   * The restored store is the same whether or not the note was accepted on the lost branch, so it
   * must list the note again. The rules of 0.5.0 drop that only if the first entry was a message.
   */
  @Test
  void acceptanceThatARestoreErasedIsRepeatedOnlyToAnOldClientThatMissedTheFirstEntry()
      throws Exception {
    deliverNote();
    addClient();
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    addClient();
    Path store = program.getDataDirectory("clinic").getStoreDirectory();
    Path backup = program.getDirectory().resolve("backup");
    program.stopNodes();
    TestFiles.copyDirectory(store, backup);
    clinic = program.startNode("clinic");
    acceptNote();
    clinic.stopNode();
    DurableFiles.deleteRecursively(store);
    Files.move(backup, store);
    clinic = program.startNode("clinic");

    acceptNote();

    assertThat(clients).map(client -> client.readerCount).containsExactly(1, 1, 1, 1);
    assertThat(clients).map(client -> client.release050Count).containsExactly(1, 2, 2, 1);
  }

  private void deliverNote() throws IOException {
    clinic = program.startNode("clinic");
    program.startNode("amina", clinic).deliverNote("clinic", "referral");
  }

  private void acceptNote() throws Exception {
    clinic.client().postAction("/v1/inbox/1/accept");
    addClient();
  }

  /** Every client then reads the inbox. */
  private void addClient() throws Exception {
    clients.add(new Client());
    for (Client client : clients) {
      client.readInbox();
    }
  }

  private static boolean isMessage(JsonNode entry) {
    return entry.path("kind").asText().equals("message");
  }
}
