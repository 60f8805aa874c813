package org.vikela.replay.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioCommand;
import org.vikela.replay.uplink.Packet;

/**
 * A device's uplinks, which continue from one stay to the next. Times are true times.
 *
 * @param promisedMicros the bound of the device's last promise, or {@link #NONE}
 * @param announcedMicros the start of the coverage that the device knows of, or {@link #NONE}
 * @param activeUntilMicros the end of the last use, or {@link #NONE}
 * @param packets those that have yet to arrive
 */
public record ModemState(
    long promisedMicros,
    long announcedMicros,
    long activeUntilMicros,
    long nextPacketOrdinal,
    List<Dial> dials,
    List<End> ends,
    List<Packet> packets) {
  public static final long NONE = -1;

  public static final ModemState INITIAL =
      new ModemState(NONE, NONE, NONE, 0, List.of(), List.of(), List.of());

  /** A pending {@code OpenUplink}, which gets no answer from {@code lossMicros} on. */
  public record Dial(String endpoint, Packet.Connection connection, long lossMicros) {}

  /**
   * One end of an uplink.
   *
   * @param lossMicros from when nothing passes this end
   * @param sentCount how many {@link Packet.Data} it has sent
   * @param progressMicros when the arriving batch began or was last reported, or {@link #NONE}
   * @param batches those that are not wholly transmitted
   * @param offsetBytes how much of the first batch has been transmitted
   */
  public record End(
      long linkId,
      Packet.Connection connection,
      long lossMicros,
      long peerBytesPerSecond,
      long sentCount,
      long receivedCount,
      long progressMicros,
      boolean closing,
      List<RadioCommand.Send> batches,
      long offsetBytes,
      @Nullable Transmission transmission) {
    public static End create(
        long linkId, Packet.Connection connection, long lossMicros, long peerBytesPerSecond) {
      return new End(
          linkId,
          connection,
          lossMicros,
          peerBytesPerSecond,
          0,
          0,
          NONE,
          false,
          List.of(),
          0,
          null);
    }
  }

  /** The next {@code byteCount} bytes of the first batch, which are being transmitted. */
  public record Transmission(long startMicros, long endMicros, long byteCount) {}
}
