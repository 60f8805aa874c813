package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.runtime.http.Json;

/**
 * The records of an ODK Central server, by the rules of its {@code submissions.js}, and those of a
 * webhook that follows the manual. The webhook ignores the retraction of a note that it lacks.
 */
final class ReceiverModel {
  private static final Pattern INSTANCE_ID = Pattern.compile("<instanceID>(\\w+)<");
  private static final Pattern DEPRECATED_ID = Pattern.compile("<deprecatedID>(\\w+)<");

  /** The instanceIDs in the order of their first acceptance. */
  final List<String> acceptedInstanceIds = new ArrayList<>();

  final Set<String> currentInstanceIds = new HashSet<>();
  final Set<String> messageIds = new HashSet<>();
  final List<String> changedBodies = new ArrayList<>();
  private final Map<String, String> deprecatedIds = new HashMap<>();
  private final Map<String, String> bodiesByKey = new HashMap<>();
  private final Set<String> outdatedMessageIds = new HashSet<>();

  static String findInstanceId(Call call) {
    return findGroup(INSTANCE_ID, call.body());
  }

  Answer saveSubmission(Call call) {
    String id = findInstanceId(call);
    String deprecatedId = findGroup(DEPRECATED_ID, call.body());
    if (!deprecatedId.isEmpty() && !deprecatedIds.containsKey(deprecatedId)) {
      return new Answer(404);
    } else if (deprecatedIds.containsKey(id)) {
      boolean isRepeat =
          currentInstanceIds.contains(id) && deprecatedIds.get(id).equals(deprecatedId);
      return new Answer(isRepeat ? 201 : 409);
    } else if (!deprecatedId.isEmpty() && !currentInstanceIds.remove(deprecatedId)) {
      return new Answer(409);
    }
    deprecatedIds.put(id, deprecatedId);
    acceptedInstanceIds.add(id);
    currentInstanceIds.add(id);
    return new Answer(201);
  }

  Answer savePost(Call call) throws IOException {
    String earlierBody = bodiesByKey.putIfAbsent(call.getHeader("Idempotency-Key"), call.body());
    JsonNode post = Json.MAPPER.readTree(call.body());
    String messageId = post.path("message_id").asText();
    if (earlierBody != null) {
      if (!earlierBody.equals(call.body())) {
        changedBodies.add(call.body());
      }
    } else if (post.path("kind").asText().equals("message")) {
      messageIds.add(messageId);
      outdateNote(post.path("retracts").asText());
    } else if (post.has("corrects")) {
      outdatedMessageIds.add(post.path("corrects").asText());
    } else if (post.has("retraction_id") && post.path("accepted").asBoolean()) {
      outdateNote(messageId);
    }
    return new Answer(200, Map.of("Content-Type", "text/html"), "OK");
  }

  boolean isCurrentAtWebhook(String messageId) {
    return messageIds.contains(messageId) && !outdatedMessageIds.contains(messageId);
  }

  private void outdateNote(String messageId) {
    if (messageIds.contains(messageId)) {
      outdatedMessageIds.add(messageId);
    }
  }

  private static String findGroup(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    return matcher.find() ? matcher.group(1) : "";
  }
}
