package org.vikela.core.session;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.narrowband.StationLink;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.LinkClass;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;

/** An open link and the frames queued on it in the current step. */
final class Link {
  private final long id;
  private final boolean initiator;
  private final LinkClass linkClass;
  private final boolean betweenSites;
  private final Runnable flushRequester;
  private final @Nullable StationLink stationLink;
  private List<Frame> queue = new ArrayList<>();
  private long frameStampMicros = Long.MAX_VALUE;
  private boolean urgent;

  Link(RadioEvent.LinkOpened opened) {
    id = opened.linkId();
    initiator = opened.initiator();
    linkClass = LinkClass.LOCAL;
    betweenSites = opened.uplink();
    flushRequester = () -> {};
    stationLink = null;
  }

  /** {@code flushRequester} runs whenever the link may have something to send or must close. */
  Link(RadioEvent.UplinkOpened opened, Runnable flushRequester) {
    id = opened.linkId();
    initiator = opened.endpoint() != null;
    linkClass = LinkClass.METERED;
    betweenSites = true;
    this.flushRequester = flushRequester;
    stationLink = null;
  }

  /** The radio does not know a narrowband link, so it has no id and causes no command. */
  Link(StationLink stationLink, Runnable flushRequester) {
    id = -1;
    initiator = stationLink.isInitiator();
    linkClass = LinkClass.NARROWBAND;
    betweenSites = true;
    this.flushRequester = flushRequester;
    this.stationLink = stationLink;
  }

  long getId() {
    return id;
  }

  boolean isInitiator() {
    return initiator;
  }

  LinkClass getLinkClass() {
    return linkClass;
  }

  boolean isBetweenSites() {
    return betweenSites;
  }

  /** Returns a time on the age clock by which the peer had sent the frame that is being read. */
  long getFrameStampMicros() {
    return frameStampMicros;
  }

  void setFrameStampMicros(long ageMicros) {
    frameStampMicros = ageMicros;
  }

  void requestFlush() {
    flushRequester.run();
  }

  /** Sets whether the next frames are marked as urgent, and returns whether that is new. */
  boolean updateUrgency(boolean nowUrgent) {
    boolean started = nowUrgent && !urgent;
    urgent = nowUrgent;
    return started;
  }

  void enqueue(Frame frame) {
    queue.add(frame);
  }

  /** Submits the queued frames, and returns them. */
  List<Frame> flush(Kernel kernel, boolean reportCompletion) {
    if (queue.isEmpty()) {
      return Collections.emptyList();
    }
    List<Frame> frames = queue;
    queue = new ArrayList<>();
    if (stationLink == null) {
      kernel.submit(new RadioCommand.Send(id, frames, reportCompletion, urgent));
    } else {
      frames.forEach(frame -> stationLink.sendMessage(frame.bytes()));
    }
    return frames;
  }

  /** Closes the link after the frames that have been submitted. */
  void close(Kernel kernel) {
    if (stationLink == null) {
      kernel.submit(new RadioCommand.Close(id));
    } else {
      stationLink.close();
    }
  }
}
