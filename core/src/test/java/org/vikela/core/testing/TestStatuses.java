package org.vikela.core.testing;

import org.vikela.core.Internals;
import org.vikela.core.Services;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.inbox.Fact;
import org.vikela.core.message.inbox.Facts;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.status.StatusReceiver;

/** Keeps the warning of an unseen note out of the tests of other warnings. */
public final class TestStatuses {
  private TestStatuses() {}

  /** Sends a note, and stores the status {@code SEEN} for it with no traffic. Returns its id. */
  public static long sendSeenNote(Services services, NoteRequest request) {
    OutboxEntry entry = services.messages().send(request);
    if (request.priority() == Priority.URGENT) {
      int code = ReferralState.SEEN.getCode();
      Internals.getKernel(services)
          .getTransaction()
          .put(
              StatusReceiver.TABLE,
              MessageTables.encodeKey(entry.index()),
              Facts.NONE.withVersion(Fact.STATUS, code, code).encode());
    }
    return entry.messageId();
  }
}
