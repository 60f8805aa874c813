package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.bouncycastle.util.Bytes;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Derives the seed of a facility's key pair, and wraps it for each recipient, and the seeds that it
 * replaces for holders of this one. A wrapped seed is XORed with a pad that encrypts no other
 * value. The entry's signature and public key authenticate the result.
 *
 * <p>A seed derives from the hash of its rotation: the facility, the keys that it replaces and the
 * recipients. Two copies of a programme thus issue one key only to the same handsets.
 */
final class FacilityKeys {
  /** The seed of one key of a facility. */
  @SuppressWarnings("ArrayRecordComponent")
  record Seed(int keyGeneration, byte[] bytes) {}

  private static final int MEMBER_SEED_TAG = 1;

  /** The seed of the generation before, which is all that release 0.5.0 reads. */
  private static final int PREVIOUS_SEED_TAG = 2;

  private static final int ROTATION_HASH_TAG = 3;

  /** Repeated: the generation and the seed of a key that a concurrent entry had. */
  private static final int CONCURRENT_SEED_TAG = 4;

  private static final int RECIPIENTS_TAG = 5;
  private static final int GENERATION_TAG = 1;
  private static final int SEED_TAG = 2;
  private static final int ROTATION_HASH_BYTES = 16;
  private static final String PURPOSE = "vikela facility key";
  private static final String PREVIOUS_PURPOSE = "previous generation";

  private final Seed seed;

  /** The first has the generation before that of {@link #seed}. */
  private final List<Seed> replacedSeeds;

  /** Empty for a key of release 0.5.0 or earlier, which derives from its generation alone. */
  private final byte[] rotationHash;

  private FacilityKeys(Seed seed, List<Seed> replacedSeeds, byte[] rotationHash) {
    this.seed = seed;
    this.replacedSeeds = replacedSeeds;
    this.rotationHash = rotationHash;
  }

  /** Returns a new key that replaces {@code replacedKeys}. */
  static FacilityKeys createKeys(
      PrivateKeys signerKeys,
      Member facility,
      List<PublicKeys> recipients,
      List<FacilityKeys> replacedKeys) {
    ByteWriter rotation = new ByteWriter().writeString(facility.enrolment().deviceId());
    replacedKeys.forEach(keys -> keys.getPublicKeys().write(rotation));
    recipients.forEach(keys -> keys.write(rotation));
    byte[] hash = Arrays.copyOf(Hashes.computeSha256(rotation.toByteArray()), ROTATION_HASH_BYTES);
    Seed created = deriveSeed(signerKeys, facility, hash);
    List<Seed> replaced = replacedKeys.stream().map(keys -> keys.seed).collect(Collectors.toList());
    if (!replaced.isEmpty() && replaced.get(0).keyGeneration() != created.keyGeneration() - 1) {
      replaced.add(0, new Seed(created.keyGeneration() - 1, replaced.get(0).bytes()));
    }
    return new FacilityKeys(created, replaced, hash);
  }

  /** Returns the key of {@code entry} if {@code ownKeys} derived it or are among its recipients. */
  static @Nullable FacilityKeys recoverKeys(PrivateKeys ownKeys, RosterEntry entry) {
    FieldReader wrapped = entry.getWrappedSeeds();
    byte[] hash =
        wrapped.hasField(ROTATION_HASH_TAG) ? wrapped.getBytes(ROTATION_HASH_TAG) : new byte[0];
    Seed derived = deriveSeed(ownKeys, entry.getMember(), hash);
    byte[] bytes = isSeedOf(entry, derived.bytes()) ? derived.bytes() : unwrapSeed(entry, ownKeys);
    return bytes == null
        ? null
        : new FacilityKeys(
            new Seed(derived.keyGeneration(), bytes),
            unwrapReplacedSeeds(entry, new PrivateKeys(bytes)),
            hash);
  }

  PublicKeys getPublicKeys() {
    return new PrivateKeys(seed.bytes()).getPublicKeys();
  }

  FieldWriter wrapSeeds(List<PublicKeys> recipients) {
    PrivateKeys keys = new PrivateKeys(seed.bytes());
    FieldWriter wrapped = new FieldWriter();
    for (PublicKeys recipient : recipients) {
      wrapped.writeBytes(MEMBER_SEED_TAG, applyPad(seed.bytes(), derivePad(keys, recipient)));
    }
    for (int offset = 0; offset < replacedSeeds.size(); offset++) {
      Seed replaced = replacedSeeds.get(offset);
      byte[] padded = applyPad(replaced.bytes(), deriveReplacedPad(keys, offset));
      if (offset == 0) {
        wrapped.writeBytes(PREVIOUS_SEED_TAG, padded);
      } else {
        wrapped.writeFields(
            CONCURRENT_SEED_TAG,
            new FieldWriter()
                .writeVarint(GENERATION_TAG, replaced.keyGeneration())
                .writeBytes(SEED_TAG, padded));
      }
    }
    wrapped.writeLong(RECIPIENTS_TAG, computeDigest(recipients));
    return rotationHash.length == 0 ? wrapped : wrapped.writeBytes(ROTATION_HASH_TAG, rotationHash);
  }

  /** Returns null for an entry of release 0.5.0. */
  static @Nullable Long findRecipientDigest(RosterEntry entry) {
    return entry.getWrappedSeeds().findLong(RECIPIENTS_TAG);
  }

  /** Returns false too if {@code ownKeys} cannot recover the key of {@code entry}. */
  static boolean isWrappedFor(PrivateKeys ownKeys, RosterEntry entry, PublicKeys recipient) {
    FacilityKeys keys = recoverKeys(ownKeys, entry);
    if (keys == null) {
      return false;
    }
    byte[] bytes = keys.seed.bytes();
    byte[] expected = applyPad(bytes, derivePad(new PrivateKeys(bytes), recipient));
    return entry.getWrappedSeeds().listBytes(MEMBER_SEED_TAG).stream()
        .anyMatch(wrapped -> Arrays.equals(wrapped, expected));
  }

  static long computeDigest(List<PublicKeys> recipients) {
    ByteWriter writer = new ByteWriter();
    recipients.forEach(keys -> keys.write(writer));
    return Hashes.computeId(writer.toByteArray());
  }

  /** Returns the keys of {@code entry}, or null if it does not wrap them for {@code handset}. */
  static @Nullable PrivateKeys unwrapKeys(RosterEntry entry, PrivateKeys handset) {
    byte[] bytes = unwrapSeed(entry, handset);
    return bytes == null ? null : new PrivateKeys(bytes, handset.getCurves());
  }

  /** Returns the seeds that {@code keys}, which are those of {@code entry}, have replaced. */
  static List<Seed> unwrapReplacedSeeds(RosterEntry entry, PrivateKeys keys) {
    FieldReader wrapped = entry.getWrappedSeeds();
    if (!wrapped.hasField(PREVIOUS_SEED_TAG)) {
      return new ArrayList<>();
    }
    List<Seed> seeds = new ArrayList<>();
    seeds.add(
        new Seed(
            MemberHistory.getFacility(entry).keyGeneration() - 1,
            applyPad(wrapped.getBytes(PREVIOUS_SEED_TAG), deriveReplacedPad(keys, 0))));
    for (FieldReader concurrent : wrapped.listFields(CONCURRENT_SEED_TAG)) {
      seeds.add(
          new Seed(
              concurrent.getBounded(GENERATION_TAG, Member.MAX_VERSION),
              applyPad(concurrent.getBytes(SEED_TAG), deriveReplacedPad(keys, seeds.size()))));
    }
    return seeds;
  }

  private static byte @Nullable [] unwrapSeed(RosterEntry entry, PrivateKeys ownKeys) {
    byte[] pad = derivePad(ownKeys, entry.getKeys());
    for (byte[] wrapped : entry.getWrappedSeeds().listBytes(MEMBER_SEED_TAG)) {
      byte[] bytes = applyPad(wrapped, pad);
      if (isSeedOf(entry, bytes)) {
        return bytes;
      }
    }
    return null;
  }

  private static boolean isSeedOf(RosterEntry entry, byte[] bytes) {
    return Arrays.equals(
        new PrivateKeys(bytes).getPublicKeys().agreementKey(), entry.getKeys().agreementKey());
  }

  private static Seed deriveSeed(PrivateKeys signerKeys, Member facility, byte[] rotationHash) {
    int generation = Objects.requireNonNull(facility.facility()).keyGeneration();
    String suffix = rotationHash.length == 0 ? "" : " " + Hex.toHexString(rotationHash);
    return new Seed(
        generation,
        signerKeys.deriveSecret(PURPOSE + " " + facility.index() + " " + generation + suffix));
  }

  private static byte[] derivePad(PrivateKeys own, PublicKeys peer) {
    return Hashes.computeHmac(own.getSharedSecret(peer), PURPOSE.getBytes(UTF_8));
  }

  private static byte[] deriveReplacedPad(PrivateKeys keys, int offset) {
    return keys.deriveSecret(offset == 0 ? PREVIOUS_PURPOSE : PREVIOUS_PURPOSE + " " + offset);
  }

  private static byte[] applyPad(byte[] bytes, byte[] pad) {
    byte[] result = new byte[PrivateKeys.SEED_BYTES];
    Bytes.xor(result.length, Arrays.copyOf(bytes, result.length), pad, result);
    return result;
  }
}
