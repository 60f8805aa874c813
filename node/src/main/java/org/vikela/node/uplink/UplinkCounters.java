package org.vikela.node.uplink;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.vikela.runtime.api.Metric;

/** What a peer port has done since the process started. */
final class UplinkCounters {
  long acceptedCount;
  long evictedCount;
  long timedOutCount;
  long malformedCount;
  long overflowCount;
  long receivedBytes;
  long sentBytes;
  long deliveryCount;
  long batchCount;
  long batchNanos;

  List<Metric> listMetrics(int admittedCount, int strangerCount, long bufferedBytes) {
    return List.of(
        new Metric("hub_uplinks", admittedCount, "Accepted uplinks whose peer has authenticated"),
        new Metric("hub_strangers", strangerCount, "Connections with no authenticated peer"),
        new Metric("hub_buffered_bytes", bufferedBytes, "Undelivered input and unsent output"),
        new Metric("hub_connections_total", acceptedCount, "Connections to the peer port"),
        new Metric("hub_evictions_total", evictedCount, "Strangers closed at a connection limit"),
        new Metric("hub_timeouts_total", timedOutCount, "Strangers closed after the timeout"),
        new Metric("hub_malformed_total", malformedCount, "Connections closed for invalid bytes"),
        new Metric("hub_overflows_total", overflowCount, "Uplinks closed at the buffer limit"),
        new Metric("hub_received_bytes_total", receivedBytes, "Input of accepted uplinks"),
        new Metric("hub_sent_bytes_total", sentBytes, "Output of accepted uplinks"),
        new Metric("hub_deliveries_total", deliveryCount, "Turns of an uplink in a step"),
        new Metric("hub_batches_total", batchCount, "Steps that handled input of accepted uplinks"),
        new Metric(
            "hub_busy_seconds_total",
            (double) batchNanos / TimeUnit.SECONDS.toNanos(1),
            "Time in those steps; a rate near 1 means that the hub is saturated"));
  }
}
