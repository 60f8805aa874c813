package org.vikela.replay.uplink;

import java.util.Comparator;
import java.util.List;

/**
 * What one end of an uplink sends to the other, or a narrowband modem to one that hears it.
 *
 * @param ordinal counts the packets of {@code source}
 * @param bytesPerSecond the rate of the source's network
 */
public record Packet(
    Connection connection,
    int source,
    long ordinal,
    long arrivalMicros,
    long bytesPerSecond,
    Content content) {
  /** The order of arrival, which does not depend on when the packets were computed. */
  public static final Comparator<Packet> ARRIVAL_ORDER =
      Comparator.comparingLong(Packet::arrivalMicros)
          .thenComparingInt(Packet::source)
          .thenComparingLong(Packet::ordinal);

  /** Identifies an uplink at both of its ends, or the sender and receiver of a modem's frame. */
  public record Connection(int dialer, int hub, long dialMicros) {}

  /** What a packet carries besides its headers. */
  public sealed interface Content {}

  /** Asks a hub for a connection. */
  public record Open() implements Content {}

  /** A hub's answer to {@link Open}. */
  public record Accept() implements Content {}

  /**
   * Consecutive bytes of a batch of frames.
   *
   * @param index counts the connection's data in this direction from 0
   * @param wireBytes the size with all headers
   * @param airMicros how long the transmission took
   * @param frames those that end in these bytes
   * @param endsBatch whether these are the last bytes of the batch
   * @param reportCompletion whether the batch's sender awaits its completion
   */
  public record Data(
      long index,
      long wireBytes,
      long airMicros,
      List<byte[]> frames,
      boolean endsBatch,
      boolean reportCompletion)
      implements Content {}

  /** Confirms a part of a batch, or its end if {@code completesBatch}. */
  public record Acknowledgement(boolean completesBatch) implements Content {}

  /** The source has closed the connection, or does not know it. */
  public record Close() implements Content {}

  /**
   * A narrowband frame has started.
   *
   * @param decodable false if the link loses it; it then still collides with others
   */
  public record ModemFrame(
      String channel, long startMicros, long endMicros, byte[] bytes, boolean decodable)
      implements Content {}

  public int getDestination() {
    return source == connection.dialer() ? connection.hub() : connection.dialer();
  }
}
