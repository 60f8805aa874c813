package org.vikela.core.message.note;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.TaskRunner;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Encrypts notes end to end with HPKE in auth mode. Consecutive notes of a stream are the messages
 * of one context, numbered by their sequence. Contexts live on the heap only, which a reboot or a
 * failed commit discards, so no nonce is used twice. A receipt is a secret exported from the
 * context, and takes no space in the note.
 *
 * <p>Everything before the ciphertext is associated data. A sender starts a new context when its
 * last has expired, and at each multiple of {@link IdPrefix#MAX_NOTES_PER_KEY}. The export label is
 * {@code receipt N}, with the sequence in decimal.
 */
public final class NoteCipher {
  static final String RECEIPT_PURPOSE = "receipt ";

  private static final long CONTEXT_LIFETIME_MICROS = 30 * Micros.DAY;
  private static final int MAX_CONTEXTS = 4_096;

  private record Encapsulation(byte[] ephemeralKey, HpkeContext context, long expiryMicros) {}

  /** Determines the two long-term keys of a context. */
  private record ContextId(StreamId stream, int keyGeneration) {}

  /** A note that was opened ahead of {@link #open}. */
  private record OpenedNote(Member sender, Encapsulation context, Plaintext plaintext) {}

  /** Notes with equal values have one context. */
  private record ContextKey(ContextId id, ByteBuffer ephemeralKey) {}

  private final Kernel kernel;
  private final Membership membership;
  private final Predicate<StreamId> mayCompress;

  private final Map<ContextId, Encapsulation> outbound = new HashMap<>();

  /** By facility: the key that its outbound contexts have. One generation can have several. */
  private final Map<Integer, byte[]> facilityKeys = new HashMap<>();

  private final Map<ContextId, Encapsulation> inbound = new HashMap<>();
  private Map<SealedNote, OpenedNote> openedNotes = Map.of();

  /** A decrypted note: its receipt, and its envelope as bytes and decoded. */
  public record Plaintext(byte[] receipt, byte[] encoded, NoteEnvelope envelope) {}

  /** Creates a cipher that opens compressed notes, but seals none. */
  public NoteCipher(Kernel kernel, Membership membership) {
    this(kernel, membership, stream -> false);
  }

  /** {@code mayCompress} accepts the streams whose recipients read a {@link CompressedEnvelope}. */
  public NoteCipher(Kernel kernel, Membership membership, Predicate<StreamId> mayCompress) {
    this.mayCompress = mayCompress;
    this.kernel = kernel;
    this.membership = membership;
  }

  /** Seals a note whose sequence is higher than that of every earlier call for its stream. */
  public SealedNote seal(NoteHeader header, Member destination, byte[] content) {
    ContextId id = new ContextId(header.stream(), getKeyGeneration(destination));
    if (destination.isFacility()) {
      byte[] key = membership.getKeys(destination).agreementKey();
      if (!Arrays.equals(key, facilityKeys.put(destination.index(), key))) {
        outbound.keySet().removeIf(other -> other.stream().destination() == destination.index());
      }
    }
    Encapsulation current = outbound.get(id);
    if (current == null
        || isExpired(current)
        || header.sequence() % IdPrefix.MAX_NOTES_PER_KEY == 0) {
      current = encapsulate(membership.getKeys(destination));
      putBounded(outbound, id, current);
    }
    return sealWith(current, header, destination, content);
  }

  /** Seals a note with any sequence, under a context of its own. */
  public SealedNote sealAlone(NoteHeader header, Member destination, byte[] content) {
    return sealWith(encapsulate(membership.getKeys(destination)), header, destination, content);
  }

  private static int getKeyGeneration(Member destination) {
    return destination.facility() == null ? 0 : destination.facility().keyGeneration();
  }

  private SealedNote sealWith(
      Encapsulation current, NoteHeader unkeyed, Member destination, byte[] envelope) {
    NoteHeader header = FacilityFields.addKeyGeneration(unkeyed, getKeyGeneration(destination));
    byte[] receipt = exportReceipt(current, header);
    byte[] content =
        destination.isFacility() || header.isStatus()
            ? NoteSignature.signEnvelope(membership.getPrivateKeys(), header, receipt, envelope)
            : envelope;
    if (CompressedEnvelope.endsInText(envelope) && mayCompress.test(header.stream())) {
      content = CompressedEnvelope.compress(content, envelope.length);
    }
    ReceiptHash hash = ReceiptHash.compute(receipt);
    byte[] associated =
        header
            .write(hash.writeDigest(new ByteWriter()).writeRaw(current.ephemeralKey()))
            .toByteArray();
    byte[] bytes =
        Arrays.copyOf(associated, associated.length + content.length + HpkeContext.TAG_BYTES);
    try {
      Cipher cipher = current.context().createCipher(Cipher.ENCRYPT_MODE, header.sequence());
      cipher.updateAAD(associated);
      cipher.doFinal(content, 0, content.length, bytes, associated.length);
      return new SealedNote(hash, header, bytes, associated.length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed", e);
    }
  }

  /**
   * Returns null unless {@code sender} sealed exactly this well-formed note for this handset, or
   * for a facility key that it has.
   */
  public @Nullable Plaintext open(SealedNote note, Member sender) {
    byte[] ephemeralKey = note.getKey();
    try {
      ContextId id = getContextId(note);
      OpenedNote opened = openedNotes.get(note);
      if (opened != null && opened.sender.equals(sender)) {
        putBounded(inbound, id, opened.context);
        return opened.plaintext;
      }
      PublicKeys senderKeys = membership.getKeys(sender);
      Encapsulation cached = inbound.get(id);
      if (cached != null && Arrays.equals(cached.ephemeralKey(), ephemeralKey)) {
        return openWith(cached, note, senderKeys, needsSignature(note));
      }
      for (PrivateKeys keys : listPrivateKeys(note, id)) {
        Encapsulation current = decapsulate(ephemeralKey, keys, senderKeys);
        Plaintext plaintext = openWith(current, note, senderKeys, needsSignature(note));
        if (plaintext != null) {
          putBounded(inbound, id, current);
          return plaintext;
        }
      }
      return null;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /**
   * Runs {@code action}, during which {@link #open} returns at once for each valid note of {@code
   * sendersByNote}. Their key agreements and signatures run first, on the host's {@link
   * TaskRunner}. The tasks are pure functions, so no result depends on the runner.
   */
  public void runWithOpenedNotes(Map<SealedNote, Member> sendersByNote, Runnable action) {
    if (sendersByNote.size() > 1) {
      openedNotes = openNotes(sendersByNote);
    }
    try {
      action.run();
    } finally {
      openedNotes = Map.of();
    }
  }

  private Map<SealedNote, OpenedNote> openNotes(Map<SealedNote, Member> sendersByNote) {
    Map<SealedNote, ContextKey> keysByNote = new LinkedHashMap<>();
    Map<ContextKey, Supplier<@Nullable Encapsulation>> agreements = new LinkedHashMap<>();
    sendersByNote.forEach(
        (note, sender) -> {
          ContextId id = callUnlessMalformed(() -> getContextId(note));
          if (id != null) {
            ContextKey key = new ContextKey(id, ByteBuffer.wrap(note.getKey()));
            keysByNote.put(note, key);
            agreements.computeIfAbsent(key, unused -> createAgreementTask(note, id, sender));
          }
        });
    Map<ContextKey, Encapsulation> contexts = runTasks(agreements);
    Map<SealedNote, Supplier<@Nullable OpenedNote>> openings = new LinkedHashMap<>();
    sendersByNote.forEach(
        (note, sender) -> {
          Encapsulation context = contexts.get(keysByNote.get(note));
          PublicKeys senderKeys = membership.getKeys(sender);
          boolean isSigned = needsSignature(note);
          if (context != null) {
            openings.put(
                note,
                () -> {
                  Plaintext plaintext = openWith(context, note, senderKeys, isSigned);
                  return plaintext == null ? null : new OpenedNote(sender, context, plaintext);
                });
          }
        });
    return runTasks(openings);
  }

  /** A generation rarely has several keys, and {@link #open} then tries the others. */
  private Supplier<@Nullable Encapsulation> createAgreementTask(
      SealedNote note, ContextId id, Member sender) {
    byte[] ephemeralKey = note.getKey();
    Encapsulation cached = inbound.get(id);
    if (cached != null && Arrays.equals(cached.ephemeralKey(), ephemeralKey)) {
      return () -> cached;
    }
    List<PrivateKeys> keys = listPrivateKeys(note, id);
    PublicKeys senderKeys = membership.getKeys(sender);
    return () -> keys.isEmpty() ? null : decapsulate(ephemeralKey, keys.get(0), senderKeys);
  }

  /** Returns the results that are not null. */
  private <K, V> Map<K, V> runTasks(Map<K, Supplier<@Nullable V>> tasksByKey) {
    List<K> keys = new ArrayList<>(tasksByKey.keySet());
    List<@Nullable V> results = new ArrayList<>(Collections.nCopies(keys.size(), null));
    List<Runnable> tasks = new ArrayList<>();
    for (Supplier<@Nullable V> task : tasksByKey.values()) {
      int index = tasks.size();
      tasks.add(() -> results.set(index, callUnlessMalformed(task)));
    }
    kernel.getTaskRunner().runAll(tasks);
    Map<K, V> resultsByKey = new HashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      V result = results.get(index);
      if (result != null) {
        resultsByKey.put(keys.get(index), result);
      }
    }
    return resultsByKey;
  }

  private static <V> @Nullable V callUnlessMalformed(Supplier<@Nullable V> task) {
    try {
      return task.get();
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private static ContextId getContextId(SealedNote note) {
    return new ContextId(
        note.header().stream(), FacilityFields.readFrom(note.header()).keyGeneration());
  }

  private List<PrivateKeys> listPrivateKeys(SealedNote note, ContextId id) {
    return isPersonal(note)
        ? List.of(membership.getPrivateKeys())
        : membership.listFacilityKeys(id.stream().destination(), id.keyGeneration());
  }

  private boolean needsSignature(SealedNote note) {
    return !isPersonal(note) || note.header().isStatus();
  }

  private boolean isPersonal(SealedNote note) {
    return note.header().stream().destination() == membership.getSelf().index();
  }

  private static @Nullable Plaintext openWith(
      Encapsulation current, SealedNote note, PublicKeys senderKeys, boolean isSigned) {
    byte[] bytes = note.bytes();
    try {
      Cipher cipher = current.context().createCipher(Cipher.DECRYPT_MODE, note.header().sequence());
      cipher.updateAAD(bytes, 0, note.associatedBytes());
      byte[] content =
          CompressedEnvelope.decompress(
              cipher.doFinal(bytes, note.associatedBytes(), bytes.length - note.associatedBytes()));
      byte[] receipt = exportReceipt(current, note.header());
      // Parsing the extension here lets the inbox rely on it.
      boolean valid =
          !note.header().listPredecessors().isEmpty()
              && ReceiptHash.compute(receipt).equals(note.hash())
              && (!isSigned
                  || NoteSignature.isSignedBy(senderKeys, note.header(), receipt, content));
      return valid
          ? new Plaintext(receipt, content, NoteEnvelope.decode(new ByteReader(content)))
          : null;
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption failed", e);
    }
  }

  /** Forgets the contexts that seal no more notes, so that this handset cannot open those notes. */
  public void dropExpiredContexts() {
    outbound.values().removeIf(this::isExpired);
  }

  private Encapsulation encapsulate(PublicKeys destination) {
    byte[] destinationKey = destination.agreementKey();
    byte[] ephemeralPrivateKey = kernel.getEntropy().nextBytes(PublicKeys.KEY_BYTES);
    byte[] ephemeralKey = new byte[PublicKeys.KEY_BYTES];
    X25519.generatePublicKey(ephemeralPrivateKey, 0, ephemeralKey, 0);
    HpkeContext context =
        new HpkeContext(
            concatenate(
                PrivateKeys.computeAgreement(ephemeralPrivateKey, destinationKey),
                membership.getPrivateKeys().getSharedSecret(destination)),
            concatenate(
                ephemeralKey,
                destinationKey,
                membership.getPrivateKeys().getPublicKeys().agreementKey()));
    return new Encapsulation(
        ephemeralKey, context, kernel.getClock().getAgeMicros() + CONTEXT_LIFETIME_MICROS);
  }

  private static Encapsulation decapsulate(
      byte[] ephemeralKey, PrivateKeys keys, PublicKeys sender) {
    HpkeContext context =
        new HpkeContext(
            concatenate(
                PrivateKeys.computeAgreement(keys.getAgreementKey(), ephemeralKey),
                keys.getSharedSecret(sender)),
            concatenate(ephemeralKey, keys.getPublicKeys().agreementKey(), sender.agreementKey()));
    return new Encapsulation(ephemeralKey, context, Long.MAX_VALUE);
  }

  private boolean isExpired(Encapsulation encapsulation) {
    return encapsulation.expiryMicros() <= kernel.getClock().getAgeMicros();
  }

  private static void putBounded(
      Map<ContextId, Encapsulation> cache, ContextId key, Encapsulation value) {
    if (cache.size() >= MAX_CONTEXTS && !cache.containsKey(key)) {
      cache.clear();
    }
    cache.put(key, value);
  }

  private static byte[] exportReceipt(Encapsulation encapsulation, NoteHeader header) {
    byte[] secret =
        encapsulation
            .context()
            .exportSecret(RECEIPT_PURPOSE + header.sequence(), ReceiptHash.SECRET_BYTES);
    return ReceiptHash.createReceipt(
        IdPrefix.create(encapsulation.ephemeralKey(), header.sequence()), secret);
  }

  private static byte[] concatenate(byte[]... parts) {
    ByteWriter writer = new ByteWriter();
    for (byte[] part : parts) {
      writer.writeRaw(part);
    }
    return writer.toByteArray();
  }
}
