package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.core.message.api.ReferralState;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Option;

/** The options of {@code inbox} that tell a note's sender what has become of it. */
final class InboxStatusOptions {
  @Option(
      names = "--set-status",
      required = true,
      paramLabel = "INDEX",
      split = ",",
      description = "Tell the senders of these notes their --state.")
  private List<Long> indexes = new ArrayList<>();

  @Option(
      names = "--state",
      required = true,
      paramLabel = "STATE",
      description = "One of seen, accepted, did_not_arrive, arrived, sent_onward and completed.")
  private ReferralState state = ReferralState.SEEN;

  @Option(
      names = "--instructions",
      paramLabel = "TEXT",
      description = "Add instructions to an outcome.")
  private @Nullable String instructions;

  @Option(
      names = "--follow-up",
      paramLabel = "YYYY-MM-DD",
      description = "Ask for a follow-up on this date.")
  private @Nullable String followUpDate;

  @Option(
      names = "--replaces",
      paramLabel = "STATUS_ID",
      split = ",",
      description = "Correct these outcomes, which were wrong.")
  private List<String> replacedIds = new ArrayList<>();

  void setStatuses(ClientCommand command, DeviceClient client) throws IOException {
    ObjectNode body =
        Json.createObject()
            .put("state", Json.formatEnum(state))
            .put("instructions", instructions)
            .put("follow_up_date", followUpDate);
    replacedIds.forEach(body.putArray("replaces")::add);
    for (long index : indexes) {
      command.printResult(
          client.postJson("/v1/inbox/" + index + "/status", body),
          shown -> InboxFormat.formatEntry(client, shown));
    }
  }
}
