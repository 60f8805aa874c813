package org.vikela.runtime.api.note;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.driver.DaemonThreads;

class ChangeHandlersTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void pagesListEveryNoteAndALongPollEndsWithItsChange() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    int noteCount = 12;
    for (int count = 0; count < noteCount; count++) {
      amina.deliverNote("clinic", "x".repeat(NoteRequest.MAX_BODY_BYTES));
    }
    List<String> indexes = new ArrayList<>();
    String cursor = "";
    JsonNode page;
    do {
      page = clinic.client().getJson("/v1/changes?cursor=" + cursor);
      assertThat(page.path("entries").size()).as("entries that fit a page").isLessThanOrEqualTo(8);
      indexes.addAll(page.path("entries").findValuesAsText("index"));
      cursor = page.path("cursor").asText();
    } while (page.path("has_more").asBoolean());
    assertThat(indexes).hasSize(noteCount).doesNotHaveDuplicates();

    String path = "/v1/changes?wait_s=300&cursor=" + cursor;
    FutureTask<JsonNode> poll = new FutureTask<>(() -> clinic.client().getJson(path));
    DaemonThreads.startThread("poll", poll);
    clinic.callApi("PATCH", "/v1/inbox/3", "{\"read\": true}".getBytes(UTF_8));

    assertThat(poll.get().path("entries").findValuesAsText("index")).containsExactly("3");
    assertThat(poll.get().at("/entries/0/read").asBoolean()).isTrue();
    assertThat(poll.get().path("restarted").asBoolean()).isFalse();
    program.stopNodes();
    assertThat(
            program.startWipedNode("clinic").client().getJson(path).path("restarted").asBoolean())
        .isTrue();
  }

  @Test
  void markOfAClientThatSawAGapLeavesANoteUnread() throws Exception {
    TestNode clinic = program.startNode("clinic");
    program.startNode("amina", clinic).deliverNote("clinic", "repaired");
    byte[] mark = "{\"read\": true}".getBytes(UTF_8);

    assertThat(clinic.callApi("PATCH", "/v1/inbox/1?gap=true", mark).getText())
        .contains("\"read\":false");
    assertThat(clinic.callApi("PATCH", "/v1/inbox/1?gap=false", mark).getText())
        .contains("\"read\":true");
  }

  @Test
  void malformedCursorGets400() throws Exception {
    assertThat(program.startNode("clinic").callApi("GET", "/v1/changes?cursor=7").getStatus())
        .isEqualTo(400);
  }
}
