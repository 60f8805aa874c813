package org.vikela.core.session;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.LinkClass;
import org.vikela.core.wire.MalformedDataException;

/** The life of one link: handshake, session, inactivity timeout and close. */
final class Connection {
  /** That of a local link. An {@link Uplink} has its own. */
  private static final long INACTIVITY_TIMEOUT_MICROS = 30 * Micros.SECOND;

  private final Kernel kernel;
  private final ProtocolErrorLog errorLog;
  private final Link link;
  private final Handshake handshake;
  private final Timers.Timer inactivityTimer;
  private final Consumer<List<Frame>> sendListener;
  private @Nullable Session session;
  private boolean aborted;

  /** {@code sendListener} gets the frames that each flush submits. */
  Connection(
      Kernel kernel,
      Membership membership,
      ProtocolErrorLog errorLog,
      Link link,
      Consumer<List<Frame>> sendListener) {
    this.kernel = kernel;
    this.errorLog = errorLog;
    this.link = link;
    this.sendListener = sendListener;
    handshake = new Handshake(kernel, membership, link);
    inactivityTimer = kernel.getTimers().createRadioTimer(this::abortAsInactive);
    onProgress();
  }

  Link getLink() {
    return link;
  }

  @Nullable Session getSession() {
    return session;
  }

  /** Adds to {@code tasks} what can be computed before {@link #onFrames} gets {@code frames}. */
  void prepareHandshake(List<byte[]> frames, List<Runnable> tasks) {
    if (session == null && !frames.isEmpty()) {
      handshake.prepareFrame(frames.get(0), tasks);
    }
  }

  /** Reads {@code frames}, and calls {@code onAuthenticated} if they complete the handshake. */
  void onFrames(List<byte[]> frames, Consumer<Session> onAuthenticated) {
    onProgress();
    try {
      for (int index = 0; index < frames.size() && !aborted; index++) {
        if (session != null) {
          session.onFrame(frames.get(index));
          continue;
        }
        Handshake.Result result = handshake.onFrame(frames.get(index));
        if (result != null) {
          session = new Session(link, result, kernel.getClock());
          onAuthenticated.accept(session);
        }
      }
    } catch (ProtocolException e) {
      abortWithError(e.getError(), e.getMessage());
    } catch (MalformedDataException e) {
      abortWithError(ProtocolError.MALFORMED_DATA, e.getMessage());
    }
  }

  /** Restarts the inactivity timeout, which measures a lack of bytes and not a frame's duration. */
  void onProgress() {
    if (link.getLinkClass() == LinkClass.LOCAL) {
      inactivityTimer.scheduleAfter(INACTIVITY_TIMEOUT_MICROS);
    }
  }

  void onSendCompleted() {
    onProgress();
    if (session != null) {
      session.onSendCompleted();
    }
  }

  /** Closes the link at the end of this step, and sends no more messages. */
  void abort() {
    aborted = true;
    link.requestFlush();
  }

  void abortAsInactive() {
    abortWithError(ProtocolError.INACTIVITY_TIMEOUT, "the link was silent");
  }

  boolean isAborted() {
    return aborted;
  }

  boolean isFlushNeeded() {
    return aborted || (session != null && session.isFlushNeeded());
  }

  /** Submits this step's frames, and returns whether the link stays open. */
  boolean flush() {
    // A failed handshake may have queued a last frame, such as a withdrawal.
    sendListener.accept(
        link.flush(
            kernel,
            !aborted
                && session != null
                && session.isFlushNeeded()
                && session.flush(getSendWindow())));
    boolean closing = aborted || (session != null && session.isClosing());
    if (closing) {
      link.close(kernel);
    }
    return !closing;
  }

  void onClosed() {
    inactivityTimer.cancel();
    if (session != null) {
      session.onClosed();
    }
  }

  private int getSendWindow() {
    return BatchSizer.computeSendWindow(kernel.getTimers().getCoalescingMicros());
  }

  private void abortWithError(ProtocolError error, @Nullable String message) {
    errorLog.recordError(
        error,
        session == null ? message : session.getPeer().enrolment().deviceId() + ": " + message);
    abort();
  }
}
