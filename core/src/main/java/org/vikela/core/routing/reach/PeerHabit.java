package org.vikela.core.routing.reach;

import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** When in the day this device tends to meet one peer, and what that peer last advertised. */
final class PeerHabit {
  /** Meetings lose a factor of e in weight over this time, so that changed habits are followed. */
  static final double MEMORY_DAYS = 21;

  /** A meeting is spread over the neighboring hours with a Gaussian of this width. */
  private static final double KERNEL_HOURS = 0.7;

  /** A session with the same peer within this time belongs to the same meeting. */
  static final long SAME_MEETING_MICROS = 6 * Micros.MINUTE;

  private static final long MAX_HABIT_GAP_MICROS = 10 * Micros.DAY;

  private final int peerIndex;
  private final float[] hourlyWeights = new float[Reach.HOURS_PER_DAY];
  private float totalWeight;
  private long countedMicros;
  private long advertMicros;
  private Advert advert;

  /** Soft state, which the next meeting restores. */
  private float peerTripsPerDay;

  PeerHabit(int peerIndex, Advert advert, long nowMicros) {
    this.peerIndex = peerIndex;
    this.advert = advert;
    advertMicros = nowMicros;
  }

  static PeerHabit read(ByteReader reader) {
    PeerHabit habit =
        new PeerHabit(
            reader.readBounded(Member.MAX_VERSION), Advert.read(reader), reader.readVarint());
    habit.countedMicros = reader.readVarint();
    while (reader.hasRemaining()) {
      habit.addWeight(reader.readBounded(Reach.HOURS_PER_DAY - 1), reader.readFloat());
    }
    return habit;
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeVarint(peerIndex);
    advert.write(writer);
    writer.writeVarint(advertMicros).writeVarint(countedMicros);
    for (int hour = 0; hour < Reach.HOURS_PER_DAY; hour++) {
      if (hourlyWeights[hour] > 0) {
        writer.writeVarint(hour).writeFloat(hourlyWeights[hour]);
      }
    }
    return writer.toByteArray();
  }

  /** Stores {@code latest}, and counts the session unless it continues a meeting. */
  void recordMeeting(Advert latest, long nowMicros) {
    advert = latest;
    advertMicros = nowMicros;
    if (totalWeight > 0 && nowMicros - countedMicros < SAME_MEETING_MICROS) {
      return;
    }
    float retention = computeRetention(nowMicros - countedMicros);
    for (int hour = 0; hour < Reach.HOURS_PER_DAY; hour++) {
      hourlyWeights[hour] *= retention;
    }
    totalWeight *= retention;
    countedMicros = nowMicros;
    spreadMeeting(toHourOfDay(nowMicros));
  }

  int getPeerIndex() {
    return peerIndex;
  }

  long getLastMeetingMicros() {
    return countedMicros;
  }

  float getPeerTripsPerDay() {
    return peerTripsPerDay;
  }

  void setPeerTripsPerDay(float tripsPerDay) {
    peerTripsPerDay = tripsPerDay;
  }

  Advert getAdvert() {
    return advert;
  }

  /** Returns the hour of this device's day at which the advert's forecasts start. */
  float getAdvertHour() {
    return toHourOfDay(advertMicros);
  }

  /** Returns the number of meetings, each weighted by how recent it is. */
  float getWeight(long nowMicros) {
    return totalWeight * computeRetention(nowMicros - countedMicros);
  }

  /** Returns the share of the meetings that fall in {@code hour}. */
  float getHourShare(int hour) {
    return hourlyWeights[hour] / totalWeight;
  }

  /** Returns the share of the meetings that fall in the busiest three consecutive hours. */
  float getPeakShare() {
    float peak = 0;
    for (int hour = 0; hour < Reach.HOURS_PER_DAY; hour++) {
      peak =
          Math.max(
              peak,
              hourlyWeights[hour]
                  + hourlyWeights[(hour + 1) % Reach.HOURS_PER_DAY]
                  + hourlyWeights[(hour + 2) % Reach.HOURS_PER_DAY]);
    }
    return peak / totalWeight;
  }

  /** Returns by how long the present gap between meetings exceeds any that a habit would leave. */
  long getOverdueMicros(long nowMicros) {
    return Math.max(0, nowMicros - countedMicros - MAX_HABIT_GAP_MICROS);
  }

  /**
   * Returns whether the peer lives in another village, whose advert is stored without local keys.
   */
  boolean isForeign() {
    return advert.keys().length == 0 || !Targets.isLocalKey(advert.keys()[0]);
  }

  static float toHourOfDay(long habitMicros) {
    return (float) ((double) habitMicros / Micros.HOUR % Reach.HOURS_PER_DAY);
  }

  static float computeRetention(long elapsedMicros) {
    return (float) StrictMath.exp(-elapsedMicros / (MEMORY_DAYS * Micros.DAY));
  }

  private void spreadMeeting(float hourOfDay) {
    int firstHour = (int) hourOfDay - 1;
    float[] shares = new float[3];
    float sum = 0;
    for (int offset = 0; offset < shares.length; offset++) {
      double distance = (firstHour + offset + 0.5 - hourOfDay) / KERNEL_HOURS;
      shares[offset] = (float) StrictMath.exp(-distance * distance);
      sum += shares[offset];
    }
    for (int offset = 0; offset < shares.length; offset++) {
      addWeight(Math.floorMod(firstHour + offset, Reach.HOURS_PER_DAY), shares[offset] / sum);
    }
  }

  private void addWeight(int hour, float weight) {
    hourlyWeights[hour] += weight;
    totalWeight += weight;
  }
}
