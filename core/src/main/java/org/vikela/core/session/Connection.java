package org.vikela.core.session;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.wire.MalformedDataException;

/** The life of one link: handshake, session, inactivity timeout and close. */
final class Connection {
  private static final long INACTIVITY_TIMEOUT_MICROS = 30 * Micros.SECOND;

  private final Kernel kernel;
  private final ProtocolErrorLog errorLog;
  private final Link link;
  private final Handshake handshake;
  private final Timers.Timer inactivityTimer;
  private @Nullable Session session;
  private boolean aborted;

  Connection(
      Kernel kernel,
      Membership membership,
      ProtocolErrorLog errorLog,
      RadioEvent.LinkOpened opened) {
    this.kernel = kernel;
    this.errorLog = errorLog;
    link = new Link(opened);
    handshake = new Handshake(kernel, membership, link);
    inactivityTimer =
        kernel
            .getTimers()
            .createRadioTimer(
                () -> abortWithError(ProtocolError.INACTIVITY_TIMEOUT, "the link was silent"));
    inactivityTimer.scheduleAfter(INACTIVITY_TIMEOUT_MICROS);
  }

  Link getLink() {
    return link;
  }

  @Nullable Session getSession() {
    return session;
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
    inactivityTimer.scheduleAfter(INACTIVITY_TIMEOUT_MICROS);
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
    link.flush(
        kernel,
        !aborted && session != null && session.isFlushNeeded() && session.flush(getSendWindow()));
    boolean closing = aborted || (session != null && session.isClosing());
    if (closing) {
      kernel.submit(new RadioCommand.Close(link.getId()));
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
