package org.vikela.replay.radio;

import static org.vikela.replay.state.ModemState.NONE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.state.ModemState;
import org.vikela.replay.uplink.Packet;
import org.vikela.scenario.Micros;

/**
 * One modem's end of an uplink. It transmits its batches in order, up to a second at a time. An end
 * whose path is lost stays open, and transmits to nobody, until its device closes it.
 */
final class UplinkEnd {
  final long linkId;
  final Packet.Connection connection;

  private final RadioContext context;
  private final Modem modem;
  private final Deque<RadioCommand.Send> batches;
  private long lossMicros;
  private long peerBytesPerSecond;
  private long sentCount;
  private long receivedCount;
  private long progressMicros;
  private boolean closing;
  private long offsetBytes;
  private ModemState.@Nullable Transmission transmission;

  UplinkEnd(RadioContext context, Modem modem, ModemState.End state) {
    this.context = context;
    this.modem = modem;
    linkId = state.linkId();
    connection = state.connection();
    lossMicros = state.lossMicros();
    peerBytesPerSecond = state.peerBytesPerSecond();
    sentCount = state.sentCount();
    receivedCount = state.receivedCount();
    progressMicros = state.progressMicros();
    closing = state.closing();
    batches = new ArrayDeque<>(state.batches());
    offsetBytes = state.offsetBytes();
    if (state.transmission() != null) {
      scheduleTransmission(state.transmission());
    }
  }

  ModemState.End exportState() {
    return new ModemState.End(
        linkId,
        connection,
        lossMicros,
        peerBytesPerSecond,
        sentCount,
        receivedCount,
        progressMicros,
        closing,
        List.copyOf(batches),
        offsetBytes,
        transmission);
  }

  boolean isConnected() {
    return modem.isConnected(lossMicros);
  }

  boolean hasBatches() {
    return !batches.isEmpty();
  }

  void sendBatch(RadioCommand.Send batch) {
    if (!closing) {
      batches.add(batch);
      continueSending();
    }
  }

  /** Ends the link once the queued frames have been sent. */
  void closeLink() {
    closing = true;
    continueSending();
  }

  /** Ends the link at once, with an event for the peer only. */
  void resetEnd() {
    closing = true;
    modem.sendControl(connection, lossMicros, new Packet.Close());
    abortEnd();
  }

  /** Ends this end at once, and sends nothing. */
  void abortEnd() {
    transmission = null;
    reportEvent(new RadioEvent.LinkClosed(linkId));
    modem.removeEnd(this);
  }

  void receivePacket(Packet packet) {
    if (!isConnected()) {
      return;
    }
    modem.chargeReception(packet);
    peerBytesPerSecond = packet.bytesPerSecond();
    if (packet.content() instanceof Packet.Data data) {
      receiveData(data);
    } else if (packet.content() instanceof Packet.Acknowledgement acknowledgement) {
      reportEvent(
          acknowledgement.completesBatch()
              ? new RadioEvent.SendCompleted(linkId)
              : new RadioEvent.LinkProgressed(linkId));
    } else if (packet.content() instanceof Packet.Close) {
      abortEnd();
    }
  }

  private void receiveData(Packet.Data data) {
    if (data.index() != receivedCount++) {
      // A failed replayer has lost a packet.
      lossMicros = 0;
      return;
    }
    long nowMicros = context.getNowMicros();
    if (!data.frames().isEmpty()) {
      reportEvent(new RadioEvent.FramesReceived(linkId, data.frames()));
    }
    if (data.endsBatch()) {
      progressMicros = NONE;
      if (data.reportCompletion()) {
        modem.sendControl(connection, lossMicros, new Packet.Acknowledgement(true));
      }
      return;
    }
    if (progressMicros == NONE) {
      progressMicros = nowMicros - data.airMicros();
    }
    if (nowMicros - progressMicros >= RadioEvent.LinkProgressed.INTERVAL_MICROS) {
      progressMicros = nowMicros;
      reportEvent(new RadioEvent.LinkProgressed(linkId));
      modem.sendControl(connection, lossMicros, new Packet.Acknowledgement(false));
    }
  }

  private void reportEvent(RadioEvent event) {
    if (!closing) {
      modem.reportEvent(event);
    }
  }

  private void continueSending() {
    if (transmission == null && hasBatches()) {
      startTransmission();
    } else if (transmission == null && closing) {
      resetEnd();
    }
  }

  private void startTransmission() {
    long bytesPerSecond = Math.min(modem.computeSendRate(), peerBytesPerSecond);
    long segmentCount = Math.max(1, bytesPerSecond / (Modem.SEGMENT_BYTES + Modem.HEADER_BYTES));
    long batchBytes = batches.element().frames().stream().mapToLong(Frame::getAirBytes).sum();
    long byteCount = Math.min(batchBytes - offsetBytes, segmentCount * Modem.SEGMENT_BYTES);
    long startMicros = context.getNowMicros();
    long endMicros = startMicros + addHeaders(byteCount) * Micros.PER_SECOND / bytesPerSecond;
    modem.chargeUse(startMicros, endMicros);
    scheduleTransmission(new ModemState.Transmission(startMicros, endMicros, byteCount));
  }

  private void scheduleTransmission(ModemState.Transmission next) {
    transmission = next;
    modem.radio.scheduleAction(
        next.endMicros(),
        () -> {
          if (transmission != null) {
            finishTransmission(transmission);
          }
        });
  }

  private void finishTransmission(ModemState.Transmission finished) {
    RadioCommand.Send batch = batches.element();
    long endBytes = offsetBytes + finished.byteCount();
    List<byte[]> frames = new ArrayList<>();
    long frameEndBytes = 0;
    for (Frame frame : batch.frames()) {
      frameEndBytes += frame.getAirBytes();
      if (frameEndBytes <= endBytes && (frameEndBytes > offsetBytes || offsetBytes == 0)) {
        frames.add(frame.bytes());
        modem.radio.ledger.addControlBytes(frame.getAirBytes() - frame.payloadBytes());
      }
    }
    boolean endsBatch = endBytes == frameEndBytes;
    modem.sendPacket(
        connection,
        lossMicros,
        new Packet.Data(
            sentCount++,
            addHeaders(finished.byteCount()),
            finished.endMicros() - finished.startMicros(),
            frames,
            endsBatch,
            batch.reportCompletion()));
    offsetBytes = endsBatch ? 0 : endBytes;
    if (endsBatch) {
      batches.remove();
    }
    transmission = null;
    continueSending();
  }

  private static long addHeaders(long byteCount) {
    long segmentCount = Math.max(1, (byteCount + Modem.SEGMENT_BYTES - 1) / Modem.SEGMENT_BYTES);
    return byteCount + segmentCount * Modem.HEADER_BYTES;
  }
}
