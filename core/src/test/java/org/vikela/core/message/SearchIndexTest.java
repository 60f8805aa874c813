package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.TermPage;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestInbox;

class SearchIndexTest extends FacilityFixture {
  private static final InboxFilter ALL_ENTRIES =
      new InboxFilter(null, null, null, null, null, null, null);

  @Test
  void termsRuleTheirEntryOutAndAreErasedWithIt() {
    List<String> texts = List.of("deleted before", "deleted after", "matching", "other");
    texts.forEach(this::sendNote);
    sendNote("unindexed");
    TermPage.Builder page = new TermPage.Builder();
    texts.forEach(text -> page.addEntry(texts.indexOf(text), List.of(text)));
    network.runSessions(worker, dayNurse);
    TestInbox inbox = new TestInbox(dayNurse);
    inbox.deleteEntry(1);
    inbox.runAction(notes -> notes.saveTerms(0, page.createPage()));
    inbox.deleteEntry(2);

    InboxFilter.Batch batch =
        dayNurse.read(
            services ->
                services
                    .messages()
                    .getInbox()
                    .searchEntries(
                        ALL_ENTRIES,
                        terms -> (sender, offset) -> terms.findEqual("matching") == 1L << offset,
                        Long.MAX_VALUE,
                        10));
    assertThat(batch.entries()).map(InboxEntry::index).containsExactly(5L, 3L);
    assertThat(dayNurse.getStore().get(MessageTables.SEARCH_INDEX, MessageTables.encodeKey(0)))
        .asString(UTF_8)
        .contains("other")
        .doesNotContain("deleted");
  }
}
