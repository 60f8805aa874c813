package org.vikela.core.message.exchange;

import org.vikela.core.message.gossip.Topic;
import org.vikela.core.wire.ByteReader;

/** Sends one topic's rumors in one session. */
interface RumorSender {
  Topic getTopic();

  /** Sends the requested rumors, then the next offers. */
  void sendPage();

  /** Reads the answer to the outstanding offer. */
  void onRequest(ByteReader message);

  void onClosed();
}
