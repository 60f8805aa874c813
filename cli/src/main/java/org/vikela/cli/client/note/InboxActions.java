package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options of {@code inbox} that change entries or export them. One may be given. */
final class InboxActions {
  @Option(
      names = "--mark-read",
      paramLabel = "INDEX",
      split = ",",
      description = "Mark entries as read.")
  private List<Long> readIndexes = new ArrayList<>();

  @Option(
      names = "--mark-unread",
      paramLabel = "INDEX",
      split = ",",
      description = "Mark entries as unread.")
  private List<Long> unreadIndexes = new ArrayList<>();

  @Option(
      names = "--mark-answered",
      paramLabel = "INDEX",
      split = ",",
      description = "Mark entries as answered.")
  private List<Long> answeredIndexes = new ArrayList<>();

  @Option(
      names = "--accept",
      paramLabel = "INDEX",
      split = ",",
      description =
          "Accept quarantined entries, or retry set-aside ones, so that they are forwarded.")
  private List<Long> acceptedIndexes = new ArrayList<>();

  @Option(
      names = "--reject",
      paramLabel = "INDEX",
      split = ",",
      description = "Record that quarantined notes of a revoked handset are not genuine.")
  private List<Long> rejectedIndexes = new ArrayList<>();

  @Option(
      names = "--accept-notes-of",
      paramLabel = "DEVICE_ID",
      description = "Accept every quarantined note of this sender, but no retraction.")
  private @Nullable String acceptedSender;

  @Option(
      names = "--accept-retraction",
      paramLabel = "INDEX",
      split = ",",
      description = "Apply disputed retractions. INDEX is that of the note or of its retraction.")
  private List<Long> retractedIndexes = new ArrayList<>();

  @Option(
      names = "--reject-retraction",
      paramLabel = "INDEX",
      split = ",",
      description = "Reject disputed retractions, so that their notes are valid.")
  private List<Long> restoredIndexes = new ArrayList<>();

  @Option(
      names = "--reject-retractions-of",
      paramLabel = "DEVICE_ID",
      description = "Reject every disputed retraction of this sender.")
  private @Nullable String rejectedSender;

  @Option(
      names = "--skip",
      paramLabel = "INDEX",
      split = ",",
      description =
          "Set aside entries that a records system keeps failing, so that later ones follow.")
  private List<Long> skippedIndexes = new ArrayList<>();

  @Option(
      names = "--retry",
      paramLabel = "INDEX",
      split = ",",
      description = "Have set-aside entries forwarded again, unless they are quarantined.")
  private List<Long> retriedIndexes = new ArrayList<>();

  @Option(
      names = "--delete",
      paramLabel = "INDEX",
      split = ",",
      description = "Erase notes and their attachments, on every member of their facility.")
  private List<Long> deletedIndexes = new ArrayList<>();

  @Option(
      names = "--delete-repaired",
      paramLabel = "INDEX",
      split = ",",
      description = "As --delete, also for damaged entries that a copy has repaired.")
  private List<Long> deletedRepairedIndexes = new ArrayList<>();

  @ArgGroup(exclusive = false)
  private @Nullable InboxStatusOptions status;

  @ArgGroup(exclusive = false)
  private @Nullable InboxOnwardOptions onward;

  @ArgGroup(exclusive = false)
  private @Nullable InboxExportOptions export;

  @Option(
      names = "--forget-forwarders",
      description = "Stop keeping notes past retention for forwarders that no longer run.")
  private boolean forgetForwarders;

  void runAction(ClientCommand command, DeviceClient client) throws IOException {
    markEntries(command, client, readIndexes, Json.createObject().put("read", true));
    markEntries(command, client, unreadIndexes, Json.createObject().put("read", false));
    markEntries(command, client, answeredIndexes, Json.createObject().put("answered", true));
    ObjectNode skip = Json.createObject();
    skip.putObject("set_aside").put("reason", "Skipped with 'vikela inbox --skip'");
    markEntries(command, client, skippedIndexes, skip);
    postActions(command, client, acceptedIndexes, "/accept");
    postActions(command, client, rejectedIndexes, "/reject");
    postActions(command, client, retriedIndexes, "/accept?retry=true");
    postActions(command, client, retractedIndexes, "/accept-retraction");
    postActions(command, client, restoredIndexes, "/reject-retraction");
    decideNotes(command, client, acceptedSender, "accept-notes", "Accepted notes: ");
    decideNotes(command, client, rejectedSender, "reject-retractions", "Rejected retractions: ");
    for (long index : deletedIndexes) {
      deleteEntry(command, client, index, "");
    }
    for (long index : deletedRepairedIndexes) {
      JsonNode messageId = client.getJson("/v1/inbox/" + index).path("message_id");
      deleteEntry(
          command, client, index, messageId.isTextual() ? "?message_id=" + messageId.asText() : "");
    }
    if (status != null) {
      status.setStatuses(command, client);
    }
    if (onward != null) {
      onward.sendOnward(command, client);
    }
    if (export != null) {
      export.exportArchive(command, client);
    }
    if (forgetForwarders) {
      client.deleteResource("/v1/forwarders");
      command.printNotice("In 30 minutes, retention stops waiting for forwarders that do not run.");
    }
  }

  private static void deleteEntry(
      ClientCommand command, DeviceClient client, long index, String query) throws IOException {
    client.deleteResource("/v1/inbox/" + index + query);
    command.printResult(
        client.getJson("/v1/inbox/" + index), shown -> InboxFormat.formatEntry(client, shown));
  }

  private static void decideNotes(
      ClientCommand command,
      DeviceClient client,
      @Nullable String sender,
      String action,
      String label)
      throws IOException {
    if (sender != null) {
      command.printResult(
          client.postJson("/v1/inbox/" + action, Json.createObject().put("sender", sender)),
          result -> label + result.path("count"));
    }
  }

  private static void postActions(
      ClientCommand command, DeviceClient client, List<Long> indexes, String action)
      throws IOException {
    for (long index : indexes) {
      command.printResult(
          client.postAction("/v1/inbox/" + index + action),
          shown -> InboxFormat.formatEntry(client, shown));
    }
  }

  private static void markEntries(
      ClientCommand command, DeviceClient client, List<Long> indexes, JsonNode marks)
      throws IOException {
    for (long index : indexes) {
      command.printResult(
          client.patchJson("/v1/inbox/" + index, marks),
          shown -> InboxFormat.formatEntry(client, shown));
    }
  }
}
