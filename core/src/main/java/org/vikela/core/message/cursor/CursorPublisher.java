package org.vikela.core.message.cursor;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.IdIndex;

/** Makes this device's {@link CursorReport}s from its recent deliveries. Soft state. */
public final class CursorPublisher {
  /**
   * With fewer senders, receipts are smaller than a signed report. This is no setting: a device
   * accepts it only if its {@code PolicySet} lists it, as those of small test networks do.
   */
  public static final Parameter MIN_SENDERS =
      new Parameter("message.min_report_senders", 8, 1, CursorReport.MAX_SENDERS);

  private static final int MAX_VILLAGES = 64;

  private record Cursor(int idPrefix, long advancedMicros) {}

  private final Kernel kernel;
  private final Membership membership;

  /** Each village's cursors by sender. Both levels are in order of their last change. */
  private final Map<Integer, Map<Integer, Cursor>> cursorsByVillage = new LinkedHashMap<>();

  public CursorPublisher(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
  }

  /** Records that the note with {@code messageId} from {@code sender} has entered the inbox. */
  public void recordDelivery(int sender, long messageId) {
    int village = Correspondents.describeMember(membership, sender).villageIndex();
    Map<Integer, Cursor> cursors = cursorsByVillage.getOrDefault(village, new LinkedHashMap<>());
    Cursor cursor = new Cursor(IdIndex.getPrefix(messageId), kernel.getClock().getAgeMicros());
    RecencyMaps.putNewest(cursors, sender, cursor, CursorReport.MAX_SENDERS);
    RecencyMaps.putNewest(cursorsByVillage, village, cursors, MAX_VILLAGES);
  }

  /** Signs a report about the senders of {@code village}, unless they are too few. */
  public @Nullable CursorReport createReport(int village) {
    Map<Integer, Cursor> cursors = cursorsByVillage.getOrDefault(village, Collections.emptyMap());
    long oldestMicros = kernel.getClock().getAgeMicros() - CursorCache.RETENTION_MICROS;
    Map<Integer, Integer> idPrefixes = new HashMap<>();
    cursors.forEach(
        (sender, cursor) -> {
          if (cursor.advancedMicros() >= oldestMicros) {
            idPrefixes.put(sender, cursor.idPrefix());
          }
        });
    // The sum increases across reboots, fencing and replacement.
    long version = membership.getSelf().getFirstIncarnation() + kernel.getCommitNumber();
    return idPrefixes.size() < kernel.getPolicies().getValue(MIN_SENDERS)
        ? null
        : CursorReport.sign(membership, village, version, idPrefixes);
  }
}
