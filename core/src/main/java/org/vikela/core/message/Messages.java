package org.vikela.core.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.QueueStatistics;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Sessions;

/** The app's interface to notes. */
public final class Messages {
  public static final List<Parameter> PARAMETERS = List.of();

  public Messages(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Discovery discovery,
      Routing routing) {}

  /** Saves a note, or throws {@link RequestRejectedException}. */
  public OutboxEntry send(NoteRequest request) {
    throw new RequestRejectedException(RequestRejectedException.Reason.NO_SPACE, "no outbox");
  }

  public @Nullable OutboxEntry findOutboxEntry(long messageId) {
    return null;
  }

  /** Returns the content of a sent note, which is kept unless the note is confirmed delivered. */
  public @Nullable NoteContent findOutboxContent(long messageId) {
    return null;
  }

  /** Returns up to {@code limit} entries with an index above {@code afterIndex}, oldest first. */
  public List<OutboxEntry> listOutbox(long afterIndex, int limit) {
    return List.of();
  }

  /** Returns up to {@code limit} entries with an index above {@code afterIndex}, oldest first. */
  public List<InboxEntry> readInbox(long afterIndex, int limit) {
    return List.of();
  }

  /** Returns the queue sizes in constant time. */
  public QueueStatistics getStatistics() {
    return new QueueStatistics(0, 0, 0, 0, 0, 0, 0, 0);
  }
}
