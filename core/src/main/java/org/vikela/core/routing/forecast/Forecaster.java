package org.vikela.core.routing.forecast;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;
import org.vikela.core.routing.score.Network;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** Forecasts a device's own notes, and remembers the carriers that took their copies. */
public final class Forecaster {
  private static final Table TABLE = new Table(59, "given_copies");
  private static final int COPY = 1;
  private static final int MAX_DESTINATION_COUNT = 1_024;
  private static final Network NETWORK =
      Network.loadResource("forecast-network.txt", ForecastInputs.COUNT);

  private final Transaction transaction;

  /** By destination, the least recently used first. */
  private final Map<Integer, List<GivenCopy>> givenCopies = new LinkedHashMap<>();

  public Forecaster(Transaction transaction) {
    this.transaction = transaction;
    transaction.getCommitted().scan(TABLE, this::loadRow);
  }

  /** Records that notes for {@code destination} go to the device that sent {@code carrier}. */
  public void recordCopy(Address destination, Advert carrier, long nowMicros) {
    List<GivenCopy> earlier = givenCopies.remove(destination.device());
    List<GivenCopy> copies = earlier == null ? new ArrayList<>() : earlier;
    copies.add(GivenCopy.of(nowMicros, carrier, destination));
    if (copies.size() > GivenCopy.MAX_COUNT) {
      copies.remove(0);
    }
    givenCopies.put(destination.device(), copies);
    FieldWriter row = new FieldWriter();
    copies.forEach(copy -> row.writeFields(COPY, copy.toFields()));
    writeRow(destination.device(), row.toByteArray());
    if (givenCopies.size() > MAX_DESTINATION_COUNT) {
      int oldest = givenCopies.keySet().iterator().next();
      givenCopies.remove(oldest);
      writeRow(oldest, null);
    }
  }

  public Forecast forecastArrival(
      PendingNote note, Advert own, Address destination, long nowMicros) {
    List<GivenCopy> copies =
        givenCopies.getOrDefault(destination.device(), Collections.emptyList());
    float[] inputs = ForecastInputs.describeNote(note, own, destination, copies, nowMicros);
    return Forecast.fromOutputs(
        NETWORK.computeActivations(inputs).outputs(), note.lifetimeMicros());
  }

  private void loadRow(byte[] key, byte[] row) {
    List<GivenCopy> copies = new ArrayList<>();
    new FieldReader(row).listFields(COPY).forEach(fields -> copies.add(GivenCopy.read(fields)));
    givenCopies.put(new ByteReader(key).readInt(), copies);
  }

  private void writeRow(int destination, byte @Nullable [] row) {
    transaction.writeDeferred(
        TABLE, new ByteWriter(Integer.BYTES).writeInt(destination).toByteArray(), row);
  }
}
