package org.vikela.core.file.transfer;

import java.util.BitSet;
import java.util.function.ToDoubleFunction;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.identity.Member;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Protocol;
import org.vikela.core.session.Reopening;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;

/** Opens the file conversation of each session, and asks for new sessions when there is news. */
public final class FileProtocol implements Protocol {
  private final LocalFiles files;
  private final Sessions sessions;
  private final int villageIndex;
  private final ToDoubleFunction<EnergyUse> spareJoules;
  private final BitSet claimedSlots = new BitSet();

  public FileProtocol(
      LocalFiles files, Sessions sessions, Member self, ToDoubleFunction<EnergyUse> spareJoules) {
    this.files = files;
    this.sessions = sessions;
    this.spareJoules = spareJoules;
    villageIndex = self.villageIndex();
  }

  /** Tells the neighbors in range that the app has published, withdrawn or requested a title. */
  public void announceChange() {
    sessions.getOpenSessions().forEach(Session::requestPoll);
    sessions.reopen(index -> true, Reopening.PREFERRED);
  }

  @Override
  public Conversation open(Session session) {
    Member peer = session.getPeer();
    return new FileConversation(
        files,
        new FileChannel(session, spareJoules),
        peer.villageIndex() == villageIndex,
        claimedSlots,
        (peerMissedChange, gainedNews) -> {
          files.onSessionClosed();
          if (peerMissedChange || gainedNews) {
            sessions.reopen(
                index -> index == peer.index() ? peerMissedChange : gainedNews, Reopening.ROUTINE);
          }
        });
  }
}
