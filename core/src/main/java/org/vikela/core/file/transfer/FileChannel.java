package org.vikela.core.file.transfer;

import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteWriter;

/**
 * The file messages of one session. It also tells when the other channels have finished talking: a
 * round trip about notes that queued behind batches of chunks would take seconds.
 */
final class FileChannel {
  private final Session session;
  private long observedSentCount;

  /** The session's sent count just after the latest message of another channel. */
  private long barrierCount;

  private boolean pingOutstanding;

  FileChannel(Session session) {
    this.session = session;
  }

  Session getSession() {
    return session;
  }

  void sendControl(ByteWriter message) {
    sendContent(message, 0, 0);
  }

  /** Sends a message with {@code storedBytes} of content that stand for {@code nominalBytes}. */
  void sendContent(ByteWriter message, int nominalBytes, int storedBytes) {
    updateBarrier();
    session.send(Channel.FILE, message, nominalBytes, nominalBytes - storedBytes);
    observedSentCount++;
  }

  /**
   * Returns whether the peer has handled, and so answered, every message of the other channels. If
   * not, it makes sure that a frame will come back, upon which the session polls again.
   */
  boolean pollOtherChannelsIdle() {
    updateBarrier();
    if (session.getAcknowledgedCount() >= barrierCount) {
      return true;
    }
    if (!pingOutstanding) {
      pingOutstanding = true;
      sendControl(MessageType.PING.createMessage());
    }
    return false;
  }

  void onPong() {
    pingOutstanding = false;
  }

  private void updateBarrier() {
    if (session.getSentCount() != observedSentCount) {
      observedSentCount = session.getSentCount();
      barrierCount = observedSentCount;
    }
  }
}
