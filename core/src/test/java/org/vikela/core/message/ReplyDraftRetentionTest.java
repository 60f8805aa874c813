package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.app.Drafts;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.testing.TestInbox;

class ReplyDraftRetentionTest extends FacilityFixture {
  /** A key has a suffix if two tabs have changed one draft. */
  @ParameterizedTest
  @ValueSource(strings = {"", "_5f0c2a9e"})
  void retentionSparesANoteUntilTheDraftOfItsReplyIsDiscarded(String keySuffix) {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse, nightNurse);
    String draftKey = "reply-" + MessageIds.format(sendNote("referral")) + keySuffix;
    sendNote("other referral");
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).markEntries(TestInbox.READ, 1, 2);
    changeDrafts(drafts -> drafts.saveDraft(draftKey, "Come today".getBytes(UTF_8)));
    network.runSessions(dayNurse, nightNurse);
    dayNurse.boot();

    network.runFor(Micros.DAY);
    network.runSessions(dayNurse, nightNurse);

    List<String> draftKeys = dayNurse.read(services -> services.drafts().listKeys());
    assertThat(draftKeys).containsExactly(draftKey);
    assertThat(readEntries(dayNurse)).containsExactly("referral", "DELETED 2-2");
    assertThat(readEntries(nightNurse)).containsExactly("DELETED 1-1", "DELETED 2-2");

    changeDrafts(drafts -> drafts.deleteDraft(draftKey, false));
    network.runFor(Micros.HOUR);
    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1", "DELETED 2-2");
  }

  private void changeDrafts(Consumer<Drafts> change) {
    dayNurse.call(
        services -> {
          change.accept(services.drafts());
          return true;
        });
  }
}
