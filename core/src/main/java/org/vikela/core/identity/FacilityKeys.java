package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.util.Bytes;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Derives the seed of a facility's key pair, and wraps it for each member, and the previous
 * generation's seed for holders of this one. A wrapped seed is XORed with a pad that encrypts no
 * other value. The entry's signature and public key authenticate the result.
 *
 * <p>A seed derives from the hash of its rotation: the facility, the key that it replaces and the
 * handsets that get it. Two copies of a programme thus issue one key only to the same handsets.
 */
final class FacilityKeys {
  private static final int MEMBER_SEED_TAG = 1;
  private static final int PREVIOUS_SEED_TAG = 2;
  private static final int ROTATION_HASH_TAG = 3;
  private static final int ROTATION_HASH_BYTES = 16;
  private static final String PURPOSE = "vikela facility key";
  private static final String PREVIOUS_PURPOSE = "previous generation";

  private final byte[] seed;

  /** Null for the first generation. */
  private final byte @Nullable [] previousSeed;

  /** Empty for a key of release 0.5.0 or earlier, which derives from its generation alone. */
  private final byte[] rotationHash;

  private FacilityKeys(byte[] seed, byte @Nullable [] previousSeed, byte[] rotationHash) {
    this.seed = seed;
    this.previousSeed = previousSeed;
    this.rotationHash = rotationHash;
  }

  /**
   * Returns the key of {@code facility}: that of its {@code previous} entry if their generations
   * are equal, and otherwise a new one for {@code memberKeys}.
   */
  static FacilityKeys deriveKeys(
      PrivateKeys programKeys,
      Member facility,
      List<PublicKeys> memberKeys,
      @Nullable RosterEntry previous) {
    if (previous != null && getGeneration(previous.getMember()) == getGeneration(facility)) {
      return recoverKeys(programKeys, previous);
    }
    ByteWriter rotation = new ByteWriter().writeString(facility.enrolment().deviceId());
    if (previous != null) {
      previous.getKeys().write(rotation);
    }
    memberKeys.forEach(keys -> keys.write(rotation));
    byte[] hash = Arrays.copyOf(Hashes.computeSha256(rotation.toByteArray()), ROTATION_HASH_BYTES);
    return new FacilityKeys(
        deriveSeed(programKeys, facility, hash),
        previous == null ? null : recoverKeys(programKeys, previous).seed,
        hash);
  }

  PublicKeys getPublicKeys() {
    return new PrivateKeys(seed).getPublicKeys();
  }

  FieldWriter wrapSeeds(List<PublicKeys> memberKeys) {
    PrivateKeys keys = new PrivateKeys(seed);
    FieldWriter wrapped = new FieldWriter();
    for (PublicKeys member : memberKeys) {
      wrapped.writeBytes(MEMBER_SEED_TAG, applyPad(seed, derivePad(keys, member)));
    }
    if (previousSeed != null) {
      wrapped.writeBytes(
          PREVIOUS_SEED_TAG, applyPad(previousSeed, keys.deriveSecret(PREVIOUS_PURPOSE)));
    }
    return rotationHash.length == 0 ? wrapped : wrapped.writeBytes(ROTATION_HASH_TAG, rotationHash);
  }

  /** Returns the keys of {@code entry}, or null if it does not wrap them for {@code handset}. */
  static @Nullable PrivateKeys unwrapKeys(RosterEntry entry, PrivateKeys handset) {
    byte[] pad = derivePad(handset, entry.getKeys());
    for (byte[] wrapped : entry.getWrappedSeeds().listBytes(MEMBER_SEED_TAG)) {
      PrivateKeys keys = new PrivateKeys(applyPad(wrapped, pad), handset.getCurves());
      if (Arrays.equals(keys.getPublicKeys().agreementKey(), entry.getKeys().agreementKey())) {
        return keys;
      }
    }
    return null;
  }

  /** Returns the seed before {@code keys}, which are those of {@code entry}, if it has one. */
  static byte @Nullable [] unwrapPreviousSeed(RosterEntry entry, PrivateKeys keys) {
    FieldReader wrapped = entry.getWrappedSeeds();
    return wrapped.hasField(PREVIOUS_SEED_TAG)
        ? applyPad(wrapped.getBytes(PREVIOUS_SEED_TAG), keys.deriveSecret(PREVIOUS_PURPOSE))
        : null;
  }

  static int getGeneration(Member facility) {
    return Objects.requireNonNull(facility.facility()).keyGeneration();
  }

  private static FacilityKeys recoverKeys(PrivateKeys programKeys, RosterEntry entry) {
    FieldReader wrapped = entry.getWrappedSeeds();
    byte[] hash =
        wrapped.hasField(ROTATION_HASH_TAG) ? wrapped.getBytes(ROTATION_HASH_TAG) : new byte[0];
    byte[] seed = deriveSeed(programKeys, entry.getMember(), hash);
    return new FacilityKeys(seed, unwrapPreviousSeed(entry, new PrivateKeys(seed)), hash);
  }

  private static byte[] deriveSeed(PrivateKeys programKeys, Member facility, byte[] rotationHash) {
    String suffix = rotationHash.length == 0 ? "" : " " + Hex.toHexString(rotationHash);
    return programKeys.deriveSecret(
        PURPOSE + " " + facility.index() + " " + getGeneration(facility) + suffix);
  }

  private static byte[] derivePad(PrivateKeys own, PublicKeys peer) {
    return Hashes.computeHmac(own.getSharedSecret(peer), PURPOSE.getBytes(UTF_8));
  }

  private static byte[] applyPad(byte[] seed, byte[] pad) {
    byte[] result = new byte[PrivateKeys.SEED_BYTES];
    Bytes.xor(result.length, seed, pad, result);
    return result;
  }
}
