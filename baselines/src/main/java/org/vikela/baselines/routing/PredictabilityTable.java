package org.vikela.baselines.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The delivery predictabilities of PRoPHET, with the transitive update of its second version. The
 * table has an entry for every device heard of, so it grows with the network.
 */
final class PredictabilityTable {
  private static final Table TABLE = new Table(57, "predictability");
  private static final byte[] KEY = {0};
  private static final float MAX_PREDICTABILITY = 0.99f;
  private static final float MIN_PREDICTABILITY = 1e-12f;

  private final Kernel kernel;
  private final float encounterGain;
  private final float transitivity;
  private final double hourlyRetention;
  private final Runnable writer = this::save;
  private float[] values;
  private long agedMicros;

  PredictabilityTable(Kernel kernel) {
    this.kernel = kernel;
    Policies policies = kernel.getPolicies();
    encounterGain = (float) policies.getValue(RoutingBaselines.PROPHET_ENCOUNTER);
    transitivity = (float) policies.getValue(RoutingBaselines.PROPHET_BETA);
    hourlyRetention = policies.getValue(RoutingBaselines.PROPHET_GAMMA);
    agedMicros = kernel.getClock().getHabitMicros();
    byte[] row = kernel.getTransaction().get(TABLE, KEY);
    values = decode(new ByteReader(row == null ? new byte[0] : row));
  }

  /** Ages the table to the present, writes it and returns the values as a peer will read them. */
  float[] publish(ByteWriter advert) {
    long nowMicros = kernel.getClock().getHabitMicros();
    float retention =
        (float) StrictMath.pow(hourlyRetention, (double) (nowMicros - agedMicros) / Micros.HOUR);
    agedMicros = nowMicros;
    for (int index = 0; index < values.length; index++) {
      values[index] = values[index] < MIN_PREDICTABILITY ? 0 : values[index] * retention;
    }
    byte[] encoded = encode();
    advert.writeRaw(encoded);
    return decode(new ByteReader(encoded));
  }

  /**
   * Applies a meeting with {@code peerIndex} and so with its {@code facilities}, and returns the
   * peer's values.
   */
  float[] recordMeeting(int peerIndex, List<Member> facilities, ByteReader advert) {
    float[] peerValues = decode(advert);
    ensureLength(peerValues.length);
    recordEncounter(peerIndex);
    facilities.forEach(facility -> recordEncounter(facility.index()));
    float weight = values[peerIndex] * transitivity;
    for (int index = 0; index < peerValues.length; index++) {
      values[index] = Math.max(values[index], weight * peerValues[index]);
    }
    kernel.getTransaction().runBeforeNextCommit(writer);
    return peerValues;
  }

  void recordUplink(List<Hub> hubs) {
    hubs.forEach(hub -> recordEncounter(hub.deviceIndex()));
    kernel.getTransaction().runBeforeNextCommit(writer);
  }

  static float getValue(float[] table, int destination) {
    return destination < table.length ? table[destination] : 0;
  }

  private void recordEncounter(int index) {
    ensureLength(index + 1);
    values[index] += (MAX_PREDICTABILITY - values[index]) * encounterGain;
  }

  private void ensureLength(int length) {
    values = length > values.length ? Arrays.copyOf(values, length) : values;
  }

  private void save() {
    kernel.getTransaction().writeDeferred(TABLE, KEY, encode());
  }

  /** Encodes the upper 16 bits of each value. */
  private byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Short.BYTES);
    for (float value : values) {
      buffer.putShort((short) (Float.floatToRawIntBits(value) >>> Short.SIZE));
    }
    return buffer.array();
  }

  private static float[] decode(ByteReader reader) {
    float[] decoded = new float[reader.getRemainingBytes() / Short.BYTES];
    for (int index = 0; index < decoded.length; index++) {
      float value = Float.intBitsToFloat((int) reader.readFixed(Short.BYTES) << Short.SIZE);
      decoded[index] = value > 0 && value <= 1 ? value : 0;
    }
    return decoded;
  }
}
