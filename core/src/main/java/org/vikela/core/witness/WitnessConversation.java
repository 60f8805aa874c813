package org.vikela.core.witness;

import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The witness channel of one session. It opens first, so a stale store is found before any other
 * message of the peer is handled.
 *
 * <p>A record is a code byte and tagged fields. A proof or reading is opaque to the peer that keeps
 * it, and has at most {@link CommitProof#MAX_BYTES}.
 *
 * <p>A device fences itself if its store lacks the commit of a returned proof, unless its
 * incarnation is already higher than the proof's. It has then been fenced since the fork, so one
 * restore causes one fence.
 */
final class WitnessConversation implements Conversation {
  /** Returns the receiver's last proof and, after an outage, its last clock reading. */
  private static final int QUERY_CODE = 0;

  /** Has a new proof, a new reading, and the time since the reading in the query. */
  private static final int ANSWER_CODE = 1;

  /** Has the proof of a commit that was made during the session. */
  private static final int UPDATE_CODE = 2;

  private static final long METERED_INTERVAL_MICROS = 10 * Micros.MINUTE;

  private static final int PROOF_TAG = 1;
  private static final int READING_TAG = 2;
  private static final int ELAPSED_SECONDS_TAG = 3;

  private final Kernel kernel;
  private final Witnesses witnesses;
  private final Session session;
  private final long requestMicros;
  private final @Nullable Meeting previous;
  private byte @Nullable [] peerReading;
  private boolean answerSent;
  private long provedCommitNumber;
  private long provedMicros;

  WitnessConversation(Kernel kernel, Witnesses witnesses, Session session) {
    this.kernel = kernel;
    this.witnesses = witnesses;
    this.session = session;
    requestMicros = kernel.getClock().getAgeMicros();
    previous = witnesses.findMeeting(session.getPeer());
    ByteWriter query = new ByteWriter().writeByte(QUERY_CODE);
    if (previous != null) {
      FieldWriter fields = new FieldWriter(query).writeBytes(PROOF_TAG, previous.peerProof());
      if (kernel.getClock().hasOutageSince(previous.requestMicros())) {
        fields.writeBytes(READING_TAG, previous.peerReading());
      }
    }
    session.send(Channel.WITNESS, query);
    if (session.getPlan().isPersistent()) {
      session.setCommitProver(this::sendUpdate);
    }
  }

  @Override
  public void onMessage(ByteReader message) {
    int code = message.readByte();
    if (code == QUERY_CODE && !answerSent) {
      answerQuery(new FieldReader(message));
    } else if (code == ANSWER_CODE && peerReading == null) {
      readAnswer(new FieldReader(message));
    } else if (code == UPDATE_CODE && peerReading != null) {
      saveMeeting(peerReading, new FieldReader(message));
    }
  }

  /**
   * Keeps the peer's proof current, so that it also covers what this session has committed. A
   * persistent session has its own calls of {@link Session#proveCommit}, and otherwise adds a proof
   * only to a frame that leaves anyway, and seldom.
   */
  @Override
  public boolean sendBulk() {
    if (session.getPlan().isPersistent()
        ? session.hasQueuedMessage()
            && kernel.getClock().getMonotonicMicros() >= provedMicros + METERED_INTERVAL_MICROS
        : kernel.getTransaction().isCommitRequired()) {
      sendUpdate();
    }
    return false;
  }

  private void sendUpdate() {
    if (answerSent && provedCommitNumber < getNextCommitNumber()) {
      ByteWriter update = new ByteWriter().writeByte(UPDATE_CODE);
      writeProof(new FieldWriter(update));
      session.send(Channel.WITNESS, update);
    }
  }

  /** Returns the number of the last commit that is durable when this step's frames leave. */
  private long getNextCommitNumber() {
    return kernel.getCommitNumber() + (kernel.getTransaction().isCommitRequired() ? 1 : 0);
  }

  private void answerQuery(FieldReader query) {
    if (query.hasField(PROOF_TAG)) {
      witnesses.checkProof(query.getBytes(PROOF_TAG), previous);
    }
    ByteWriter answer = new ByteWriter().writeByte(ANSWER_CODE);
    FieldWriter fields =
        new FieldWriter(answer).writeBytes(READING_TAG, ClockReading.take(kernel).encode());
    if (query.hasField(READING_TAG)) {
      fields.writeVarint(
          ELAPSED_SECONDS_TAG,
          ClockReading.decode(query.getSection(READING_TAG)).computeElapsedSeconds(kernel));
    }
    writeProof(fields);
    session.send(Channel.WITNESS, answer);
    answerSent = true;
  }

  private void readAnswer(FieldReader answer) {
    peerReading = readOpaqueField(answer, READING_TAG);
    saveMeeting(peerReading, answer);
    if (kernel.isAnchorNeededAfter(previous == null ? -1 : previous.requestMicros())) {
      kernel.getTransaction().requireCommit();
    }
    if (previous != null && answer.hasField(ELAPSED_SECONDS_TAG)) {
      long elapsedMicros =
          answer.getBounded(ELAPSED_SECONDS_TAG, Integer.MAX_VALUE) * Micros.SECOND;
      kernel.proveElapsedTime(previous.requestMicros(), requestMicros, elapsedMicros);
    }
  }

  private void writeProof(FieldWriter fields) {
    fields.writeBytes(PROOF_TAG, witnesses.createProof());
    provedCommitNumber = getNextCommitNumber();
    provedMicros = kernel.getClock().getMonotonicMicros();
  }

  private void saveMeeting(byte[] reading, FieldReader message) {
    witnesses.saveMeeting(
        session.getPeer(),
        new Meeting(
            requestMicros, kernel.getIncarnation(), reading, readOpaqueField(message, PROOF_TAG)));
  }

  private static byte[] readOpaqueField(FieldReader message, int tag) {
    byte[] value = message.getBytes(tag);
    if (value.length > CommitProof.MAX_BYTES) {
      throw new MalformedDataException(
          "witness field "
              + tag
              + " has "
              + value.length
              + " bytes, over the limit of "
              + CommitProof.MAX_BYTES);
    }
    return value;
  }
}
