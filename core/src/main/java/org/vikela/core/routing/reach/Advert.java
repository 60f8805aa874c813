package org.vikela.core.routing.reach;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What a device tells a peer about its reach.
 *
 * @param contactsPerDay meetings a day outside crowds
 * @param keys the targets, in increasing order
 * @param costs the cost of each target, averaged over the day
 * @param forecasts the next 24 hours of the targets that most notes are for
 */
public record Advert(float contactsPerDay, int[] keys, byte[] costs, List<Forecast> forecasts) {
  static final int MAX_KEYS = 1_024;
  static final int MAX_FORECASTS = 4;
  private static final int MAX_CONTACT_UNITS = 1 << 16;
  private static final float UNITS_PER_CONTACT = 8;

  /** The cost of {@code key} now and at each of the next 23 full hours from now. */
  public record Forecast(int key, byte[] hourlyCosts) {
    int getCost(int hoursAhead) {
      return hourlyCosts[hoursAhead] & 0xff;
    }
  }

  static Advert read(ByteReader reader) {
    float contactsPerDay = Math.max(1, reader.readBounded(MAX_CONTACT_UNITS)) / UNITS_PER_CONTACT;
    int[] keys = new int[reader.readBounded(MAX_KEYS)];
    int nextKey = 0;
    for (int index = 0; index < keys.length; ) {
      nextKey += reader.readBounded(Targets.MAX_KEY - nextKey);
      for (int end = index + 1 + reader.readBounded(keys.length - index - 1);
          index < end;
          index++) {
        keys[index] = nextKey++;
      }
    }
    byte[] costs = reader.readRaw(keys.length);
    List<Forecast> forecasts = new ArrayList<>();
    for (int count = reader.readBounded(MAX_FORECASTS); count > 0; count--) {
      forecasts.add(
          new Forecast(
              keys[reader.readBounded(keys.length - 1)], reader.readRaw(Reach.HOURS_PER_DAY)));
    }
    return new Advert(contactsPerDay, keys, costs, forecasts);
  }

  /** Writes the advert, with the keys as runs of consecutive values. */
  void write(ByteWriter writer) {
    writer
        .writeVarint(Math.min(MAX_CONTACT_UNITS, Math.round(contactsPerDay * UNITS_PER_CONTACT)))
        .writeVarint(keys.length);
    int nextKey = 0;
    int start = 0;
    for (int end = 1; end <= keys.length; end++) {
      if (end == keys.length || keys[end] != keys[end - 1] + 1) {
        writer.writeVarint(keys[start] - nextKey).writeVarint(end - start - 1);
        nextKey = keys[end - 1] + 1;
        start = end;
      }
    }
    writer.writeRaw(costs).writeVarint(forecasts.size());
    for (Forecast forecast : forecasts) {
      writer
          .writeVarint(Arrays.binarySearch(keys, forecast.key()))
          .writeRaw(forecast.hourlyCosts());
    }
  }

  /** Returns the daily mean cost of {@code key}, or {@link Reach#MAX_COST} if it is unknown. */
  int getMeanCost(int key) {
    int index = Arrays.binarySearch(keys, key);
    return index < 0 ? Reach.MAX_COST : costs[index] & 0xff;
  }

  /** Returns whether the advertiser is known outside its village by a key of its own. */
  boolean hasOwnTarget() {
    for (int index = keys.length - 1; index >= 0 && Targets.isDeviceKey(keys[index]); index--) {
      if (costs[index] == 0) {
        return true;
      }
    }
    return false;
  }

  @Nullable Forecast findForecast(int key) {
    for (Forecast forecast : forecasts) {
      if (forecast.key() == key) {
        return forecast;
      }
    }
    return null;
  }
}
