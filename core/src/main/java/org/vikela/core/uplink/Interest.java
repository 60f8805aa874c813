package org.vikela.core.uplink;

import org.jspecify.annotations.Nullable;

/** A device, or every device of a village, for which a peer takes notes and rumors. */
public record Interest(Kind kind, int index) {
  private static final int KIND_BITS = 2;
  private static final Kind[] KINDS = Kind.values();

  /** The order of the constants is their code. */
  public enum Kind {
    /** The device is reached now, so its notes need no other route. */
    DEVICE,
    VILLAGE,

    /** The device has an uplink that dozes, and may have left coverage unnoticed. */
    DOZING_DEVICE
  }

  public static Interest ofDevice(int deviceIndex) {
    return new Interest(Kind.DEVICE, deviceIndex);
  }

  static Interest ofVillage(int villageIndex) {
    return new Interest(Kind.VILLAGE, villageIndex);
  }

  static Interest ofDozingDevice(int deviceIndex) {
    return new Interest(Kind.DOZING_DEVICE, deviceIndex);
  }

  /** Returns null for a kind of a later release. */
  static @Nullable Interest decode(int code) {
    int kindCode = code & ((1 << KIND_BITS) - 1);
    return kindCode < KINDS.length ? new Interest(KINDS[kindCode], code >>> KIND_BITS) : null;
  }

  public boolean isVillage() {
    return kind == Kind.VILLAGE;
  }

  @SuppressWarnings("EnumOrdinal")
  int encode() {
    return (index << KIND_BITS) | kind.ordinal();
  }

  /** An enum's own hash code differs between runs. */
  @Override
  public int hashCode() {
    return encode();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Interest interest && encode() == interest.encode();
  }
}
