package org.vikela.cli.blackbox.log;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of the client record. Times are the client's wall clock, unless named otherwise. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  /** An HTTP call, which took effect at some instant of its interval. */
  record Call(String device, long startMillis, long endMillis) {}

  /** A listing that holds all entries if {@code full}, else those that differ from the last one. */
  interface Listing<T> {
    Call call();

    boolean full();

    Map<String, T> entries();
  }

  /** {@code speed} is in virtual seconds per wall second; {@code devices} covers all machines. */
  record RunStarted(
      int speed,
      int urgentCopyLimit,
      int routineCopyLimit,
      List<String> devices,
      long loadEndMillis)
      implements Event {}

  record RunEnded(int exitStatus, String output) implements Event {}

  /** The signal can interrupt {@code devices}: those of a host, or all for a replayer. */
  record FaultInjected(long timeMillis, String kind, long pid, List<String> devices)
      implements Event {}

  /** The process of {@code devices} was launched or killed within the interval. */
  record ProcessDown(List<String> devices, long startMillis, long endMillis) implements Event {}

  /** {@code pacedMillis} is a lower bound of the device's clock, converted to wall time. */
  record StatusRead(Call call, long epoch, long pacedMillis) implements Event {}

  /** The status {@code call} was the first to show a clock past the end of the recovery. */
  record RecoveryEnded(Call call) implements Event {}

  /** The operator may fill the disk of {@code devices} during the run. */
  record DiskMayFill(List<String> devices) implements Event {}

  /** The inbox {@code call} came after the last step of a device whose disk is about to be lost. */
  record LastInboxRead(Call call) implements Event {}

  /** The operator gave {@code device} an empty disk before {@code timeMillis}. */
  record DiskReplaced(String device, long timeMillis) implements Event {}

  /** Written before the first attempt; {@code key} is the idempotency key. */
  record NoteSent(
      String key,
      long timeMillis,
      String sender,
      String destination,
      boolean urgent,
      long ttlSeconds,
      int sizeBytes,
      String bodySha256,
      boolean retried)
      implements Event {}

  record NoteSaved(Call call, String key, String messageId, long incarnation, long sequence)
      implements Event {}

  /** The only attempt for {@code key} was answered with an error status. */
  record NoteRefused(String key) implements Event {}

  record StatedAge(
      long sentMillis,
      long delaySeconds,
      long minDelaySeconds,
      boolean late,
      boolean possiblyLate) {}

  /** The epochs in which the sender saved a note and the destination appended its entry. */
  record Epochs(long sender, long destination) {}

  /** A gap has an empty {@code messageId} and {@code bodySha256}, and no {@code age}. */
  record InboxEntry(
      long index,
      boolean gap,
      String sender,
      long incarnation,
      long sequence,
      long lastSequence,
      String messageId,
      String bodySha256,
      long deviceClockMillis,
      Epochs epochs,
      @Nullable StatedAge age) {}

  record InboxRead(
      Call call, long incarnation, long afterIndex, long lastIndex, List<InboxEntry> entries)
      implements Event {}

  /** Readdressing may change {@code sequence}, and a lagging device extends {@code ttlSeconds}. */
  record OutboxEntry(
      String state, String reason, long deviceClockMillis, long sequence, long ttlSeconds) {}

  /** Entries are by message id. */
  record OutboxRead(Call call, boolean full, Map<String, OutboxEntry> entries)
      implements Event, Listing<OutboxEntry> {}

  /** Written before the first attempt; a {@code ttlSeconds} of 0 means no expiry. */
  record FileSent(String sha256, long timeMillis, long ttlSeconds) implements Event {}

  record FileSaved(Call call, String sha256, String returnedSha256) implements Event {}

  /** Written before the first attempt. A device requests a title at most once. */
  record RequestSent(String device, String sha256, long timeMillis, long ttlSeconds)
      implements Event {}

  record RequestSaved(Call call, RequestSent request) implements Event {}

  record CatalogEntry(String fileState, String requestState) {}

  /** Entries are by SHA-256. */
  record CatalogRead(Call call, boolean full, Map<String, CatalogEntry> entries)
      implements Event, Listing<CatalogEntry> {}

  /** {@code expectedSha256} is the hash of the requested range of the published bytes. */
  record ContentRead(
      Call call, String sha256, int status, String expectedSha256, String receivedSha256)
      implements Event {}

  /** An error status, or 0 if there was no complete response. */
  record CallFailed(Call call, String request, int status, String detail) implements Event {}

  record CopyHeader(int senderIndex, long incarnation, int destinationIndex, long sequence) {}

  /** The output of {@code inspect} for one device. A held-back note has no header. */
  record Flash(
      Map<String, Integer> tokensByMessageId,
      Map<String, CopyHeader> headersByMessageId,
      Set<String> completeFiles) {}

  /** One machine's devices, whose processes were all stopped throughout the interval. */
  record Snapshot(long startMillis, long endMillis, Map<String, Flash> flashByDevice)
      implements Event {}
}
