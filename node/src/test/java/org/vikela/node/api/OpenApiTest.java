package org.vikela.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.api.ApiRoutes;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Route;

class OpenApiTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode clinic;
  private JsonNode document;

  @BeforeEach
  void loadDocument() throws Exception {
    clinic = program.startNode("clinic");
    document =
        new YAMLMapper()
            .readTree(Reply.sendGet(clinic.client().getBaseUrl() + "/openapi.yaml").getBytes());
  }

  @Test
  void describesExactlyTheRoutes() {
    List<String> operations = new ArrayList<>();
    document
        .path("paths")
        .forEachEntry(
            (path, item) ->
                item.forEachEntry(
                    (method, operation) -> {
                      if (operation.has("responses")) {
                        operations.add(method.toUpperCase(Locale.ROOT) + " " + path);
                      }
                    }));

    assertThat(ApiRoutes.ROUTES)
        .map(route -> route.method() + " " + route.path())
        .containsExactlyInAnyOrderElementsOf(operations);
    assertThat(document.findValuesAsText("$ref"))
        .allMatch(reference -> document.at(reference.substring(1)).isObject());
  }

  @Test
  void listsEveryStateOfTheLibrary() {
    Map<String, Enum<?>[]> enums =
        Map.of(
            "MessageState",
            OutboxState.values(),
            "Message/properties/reason",
            UndeliverableReason.values(),
            "File/properties/file_state",
            FileState.values(),
            "File/properties/request_state",
            RequestState.values());

    enums.forEach(
        (pointer, constants) ->
            assertThat(document.at("/components/schemas/" + pointer + "/enum"))
                .map(JsonNode::asText)
                .containsExactlyInAnyOrderElementsOf(
                    Stream.of(constants).map(Json::formatEnum).toList()));
  }

  @Test
  void responsesMatchTheirSchemas() throws Exception {
    program.startNode("amina", clinic).sendNote(createSubmission("clinic"));
    clinic.waitForValue("/v1/inbox/1", "/attachments_pending", "false");
    clinic.client().putJson("/v1/drafts/new", Json.createObject());
    Map<String, String> examples =
        Map.of(
            "/v1/messages/{message_id}",
            "/v1/messages/" + clinic.sendNote("juma", "hello"),
            "/v1/messages/{message_id}/answers",
            "/v1/messages/" + clinic.sendNote(createSubmission("juma")) + "/answers",
            "/v1/inbox/{index}/answers",
            "/v1/inbox/1/answers",
            "/v1/conversations/{message_id}",
            "/v1/conversations/" + clinic.sendNote("juma", "hello"),
            "/v1/inbox/messages/{message_id}",
            "/v1/inbox/messages/"
                + clinic.client().getJson("/v1/inbox/1").path("message_id").asText(),
            "/v1/inbox/{index}",
            "/v1/inbox/1",
            "/v1/files/{sha256}",
            clinic.publishFile("a", new byte[1]));

    for (Route route : ApiRoutes.ROUTES) {
      if (route.method().equals("GET")
          && !route
              .path()
              .matches("/metrics|/v1/archive|/v1/library/export|/v1/fleet.*/csv|.*/content")) {
        JsonNode response =
            resolveReference(
                document.path("paths").path(route.path()).requiredAt("/get/responses/200"));
        String path =
            examples.getOrDefault(
                route.path(),
                route
                    .path()
                    .replace("{key}", "new")
                    .replace("{key_id}", "0".repeat(16))
                    .replace("{index}", "1"));
        assertMatches(
            path,
            clinic.client().getJson(path),
            response.requiredAt("/content/application~1json/schema"));
      }
    }
  }

  private static NoteRequest createSubmission(String destination) {
    byte[] body = "<data id='referral'><photo>a.jpg</photo></data>".getBytes(UTF_8);
    return new NoteRequest(destination, body, Priority.ROUTINE, Micros.DAY, "text/xml", null)
        .withAttachments(List.of(Attachment.of("a.jpg", "image/jpeg", new byte[1])));
  }

  private void assertMatches(String location, JsonNode value, JsonNode schemaOrReference) {
    JsonNode schema =
        schemaOrReference
            .path("anyOf")
            .valueStream()
            .map(this::resolveReference)
            .filter(
                option ->
                    option
                        .path("required")
                        .valueStream()
                        .allMatch(name -> value.has(name.asText())))
            .findFirst()
            .orElse(resolveReference(schemaOrReference));
    if (schema.has("enum")) {
      assertThat(schema.path("enum")).as(location).contains(value);
      return;
    }
    assertThat(schema.path("type").toString())
        .as(location)
        .contains(value.isIntegralNumber() ? "integer" : Json.formatEnum(value.getNodeType()));
    assertThat(schema.path("required")).as(location).allMatch(name -> value.has(name.asText()));
    value.forEachEntry(
        (name, field) ->
            assertMatches(
                location + "." + name,
                field,
                schema.path("properties").has(name)
                    ? schema.path("properties").get(name)
                    : schema.path("additionalProperties")));
    if (value.isArray()) {
      value.forEach(element -> assertMatches(location + "[]", element, schema.path("items")));
    }
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? document.requiredAt(node.path("$ref").asText().substring(1)) : node;
  }
}
