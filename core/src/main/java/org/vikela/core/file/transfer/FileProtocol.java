package org.vikela.core.file.transfer;

import java.util.function.IntPredicate;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Protocol;
import org.vikela.core.session.Reopening;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;

/** Opens the file conversation of each session, and asks for new sessions when there is news. */
public final class FileProtocol implements Protocol {

  private final LocalFiles files;
  private final Sessions sessions;
  private final TransferContext context;
  private long appChangeCount;

  public FileProtocol(LocalFiles files, Sessions sessions, Discovery discovery) {
    this.files = files;
    this.sessions = sessions;
    context = new TransferContext(files, sessions, discovery);
  }

  public void setGate(UnicastGate gate) {
    context.setGate(gate);
  }

  /** Tells the neighbors in range that the app has published, withdrawn or requested a title. */
  public void announceChange() {
    appChangeCount++;
    sessions.reopen(index -> true, Reopening.PREFERRED);
  }

  @Override
  public Conversation open(Session session) {
    long changeCountAtOpen = getChangeCount();
    return new FileConversation(
        context,
        session,
        completedCount -> onSessionClosed(session, changeCountAtOpen, completedCount));
  }

  /** The peer missed what happened outside its session; other neighbors missed what it brought. */
  private void onSessionClosed(Session session, long changeCountAtOpen, int completedCount) {
    files.getMaintenance().runDueTasks();
    long changeCount = getChangeCount() - changeCountAtOpen;
    if (changeCount == 0) {
      return;
    }
    IntPredicate missedChange =
        index ->
            index == session.getPeer().index() ? changeCount > completedCount : completedCount > 0;
    sessions.reopen(missedChange, Reopening.ROUTINE);
  }

  private long getChangeCount() {
    return appChangeCount + files.getCompletedCopyCount();
  }
}
