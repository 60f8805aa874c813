package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteWriter;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.SqliteStore;

/** Release 0.3.0 sent each file as its own note, and deleted a delivered note's content. */
class UpgradedSubmissionTest {
  private static final String INSTANCE =
      "<data id='referral'><meta><instanceID>uuid:1</instanceID></meta></data>";
  private static final String PART =
      "--B\r\nContent-Disposition: form-data; name=\"%s\"\r\nContent-Type: %s\r\n\r\n%s\r\n";

  @RegisterExtension final TestProgram program = new TestProgram();

  @ParameterizedTest
  @CsvSource({
    "a b.jpg, A, false, 2",
    "a b.jpg, B, false, 3",
    "c.jpg, A, false, 3",
    "a b.jpg, A, true, 3"
  })
  void formIsSentAgainOnlyIfItsFileIsNewChangedOrUndelivered(
      String fileName, String content, boolean cancelsFile, int expectedCount) throws Exception {
    TestNode amina = program.startNode("amina");
    String formId = amina.sendNote(createNote("xml_submission_file", "text/xml", INSTANCE));
    String fileId =
        amina.sendNote(
            createNote("a b.jpg", "image/jpeg; submission=" + formId + "; name=a+b.jpg", "A"));
    if (cancelsFile) {
      amina.client().postAction("/v1/messages/" + fileId + "/cancel");
    }
    program.startNode("clinic", amina);
    amina.waitForState("/v1/messages/" + formId, "delivered");
    program.stopNodes();
    try (SqliteStore store = program.openStore("amina")) {
      WriteBatch.Write deletion =
          new WriteBatch.Write(MessageTables.OUTBOX_CONTENT, MessageTables.encodeKey(1), null);
      store.commit(new WriteBatch(List.of(deletion), List.of()));
    }
    amina = program.startNode("amina");

    Reply reply =
        Reply.sendRequest(
            "POST",
            amina.node().getOdkUrl() + "/submission",
            HttpRequest.BodyPublishers.ofString(
                PART.formatted("xml_submission_file", "text/xml", INSTANCE)
                    + PART.formatted(fileName, "image/jpeg", content)
                    + "--B--\r\n"),
            "Content-Type",
            "multipart/form-data; boundary=B");

    assertThat(reply.getStatus()).as(reply.getText()).isEqualTo(201);
    assertThat(amina.getOutboxCount()).isEqualTo(expectedCount);
  }

  private static NoteRequest createNote(String partName, String contentType, String body) {
    byte[] identity = new ByteWriter().writeString("uuid:1").writeString(partName).toByteArray();
    String key = "odk:" + HexFormat.of().formatHex(Hashes.computeSha256(identity));
    return new NoteRequest(
        "clinic", body.getBytes(UTF_8), Priority.ROUTINE, Micros.DAY, contentType, key);
  }
}
