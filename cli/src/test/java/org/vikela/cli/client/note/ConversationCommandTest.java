package org.vikela.cli.client.note;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.cli.VikelaCommand;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class ConversationCommandTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void replyOfARevokedMemberHasAWarning() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode juma = program.startNode("juma", clinic);
    TestNode amina = program.startNode("amina", clinic);
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward", "Maseno", false), List.of("clinic", "juma")),
        clinic,
        juma,
        amina);
    String messageId = amina.sendNote("ward", "Referral");
    juma.waitForValue("/v1/inbox/1", "/message_id", messageId);
    juma.sendNote(
        NoteRequest.of("amina", new byte[1], Priority.URGENT)
            .withReferences(MessageIds.parse(messageId), null));
    clinic.waitForValue("/v1/conversations/" + messageId, "/entries/1/direction", "member");
    assertThat(printConversation(messageId)).doesNotContain("sender's handset");

    program.changeRoster(authority -> authority.revoke("juma"), clinic);

    assertThat(printConversation(messageId))
        .containsPattern("from colleague juma .*sender's handset REVOKED");
  }

  private String printConversation(String messageId) {
    StringWriter output = new StringWriter();
    int exitCode =
        VikelaCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .execute(
                "conversation",
                messageId,
                "--data-directory=" + program.getDataDirectory("clinic").path());
    assertThat(exitCode).isZero();
    return output.toString();
  }
}
