package org.vikela.runtime.enrol;

import java.io.IOException;
import org.bouncycastle.crypto.CryptoException;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.runtime.store.PendingEnrolment;

/**
 * Both sides of an enrolment. The client confirms the key first, so it learns nothing about a guess
 * unless the server counts that guess, and a broken connection counts as none.
 */
public final class EnrolmentProtocol {
  private static final int VERSION = 1;
  private static final String CLIENT_ID = "vikela enrolment 1 client";
  private static final String SERVER_ID = "vikela enrolment 1 server";
  private static final boolean READS_COMPRESSED_NOTES = true;
  private static final String OFFER_PURPOSE = "vikela enrolment offer";

  /** A saved {@code roster} that enrols {@code deviceId}. */
  public record Admission(String deviceId, byte[] roster) {}

  /** The programme behind a server. A method refuses by throwing a {@link RefusedException}. */
  public interface Program {
    EnrolmentCode getCode(String selector) throws IOException;

    /** Counts an attempt atomically, and returns only if it is correct and within the limit. */
    void checkAttempt(EnrolmentCode code, boolean correct);

    PublicKeys getProgramKeys();

    /** Enrols {@code keys} durably. Idempotent for the same code and keys. */
    Admission admitDevice(EnrolmentCode code, PublicKeys keys);
  }

  private EnrolmentProtocol() {}

  /** Serves one client, and returns its device id. The caller sends any refusal that is thrown. */
  public static String runServer(EnrolmentChannel channel, Program program) throws IOException {
    ByteReader request = channel.receiveMessage();
    int version = request.readByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "expected enrolment protocol version " + VERSION + ", got " + version);
    }
    EnrolmentCode code = program.getCode(request.readString());
    PasswordExchange exchange = new PasswordExchange(code, SERVER_ID, CLIENT_ID);
    try {
      channel.sendMessage(exchange.createRound1());
      exchange.validateRound1(channel.receiveMessage());
      channel.sendMessage(exchange.createRound2());
      exchange.validateRound2(channel.receiveMessage());
    } catch (CryptoException e) {
      throw new IOException("the client's J-PAKE proof is invalid", e);
    }
    ByteWriter confirmation = exchange.createConfirmation();
    program.checkAttempt(code, exchange.verifyConfirmation(channel.receiveMessage()));
    channel.sendMessage(confirmation);
    channel.startEncryption(exchange.deriveSecret(), SERVER_ID, CLIENT_ID);

    channel.sendMessage(encodeKeys(program.getProgramKeys()));
    ByteReader offer = channel.receiveMessage();
    PublicKeys keys = PublicKeys.read(offer);
    if (!keys.verify(OFFER_PURPOSE, bindKeys(exchange, keys), offer.readBytes())) {
      throw new MalformedDataException("the signature of the offered keys is invalid");
    }
    // The offer of release 0.5.0 ends with its signature.
    boolean readsCompressedNotes = offer.hasRemaining() && offer.readBoolean();
    Admission admission =
        program.admitDevice(code, keys.withReadsCompressedNotes(readsCompressedNotes));
    channel.sendMessage(new ByteWriter().writeString(admission.deviceId()));
    channel.sendContent(admission.roster());
    return admission.deviceId();
  }

  static Member runClient(EnrolmentChannel channel, EnrolmentCode code, PendingEnrolment pending)
      throws IOException {
    channel.sendMessage(new ByteWriter().writeByte(VERSION).writeString(code.getSelector()));
    PasswordExchange exchange = new PasswordExchange(code, CLIENT_ID, SERVER_ID);
    try {
      ByteWriter round1 = exchange.createRound1();
      exchange.validateRound1(channel.receiveMessage());
      channel.sendMessage(round1);
      channel.sendMessage(exchange.createRound2());
      exchange.validateRound2(channel.receiveMessage());
    } catch (CryptoException e) {
      throw new IOException("the server's J-PAKE proof is invalid", e);
    }
    channel.sendMessage(exchange.createConfirmation());
    if (!exchange.verifyConfirmation(channel.receiveMessage())) {
      throw new RefusedException(Refusal.WRONG_CODE);
    }
    channel.startEncryption(exchange.deriveSecret(), CLIENT_ID, SERVER_ID);

    PublicKeys programKeys = PublicKeys.read(channel.receiveMessage());
    PrivateKeys keys = pending.getOrCreateKeys(programKeys, code.getSelector());
    byte[] signature = keys.sign(OFFER_PURPOSE, bindKeys(exchange, keys.getPublicKeys()));
    channel.sendMessage(
        encodeKeys(keys.getPublicKeys())
            .writeBytes(signature)
            .writeBoolean(READS_COMPRESSED_NOTES));
    String deviceId = channel.receiveMessage().readString();
    return pending.completeEnrolment(
        programKeys, code.getSelector(), deviceId, channel.receiveContent());
  }

  private static ByteWriter encodeKeys(PublicKeys keys) {
    ByteWriter output = new ByteWriter();
    keys.write(output);
    return output;
  }

  /**
   * Returns what the client signs, so that a used code and a public key do not yield the roster.
   */
  private static byte[] bindKeys(PasswordExchange exchange, PublicKeys keys) {
    return Hashes.computeHmac(exchange.deriveSecret(), encodeKeys(keys).toByteArray());
  }
}
