package org.vikela.runtime.odk;

import java.util.LinkedHashMap;
import java.util.Map;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Status;

/**
 * Defers an edit that a client submits before its original, as ODK Collect can. The destination
 * would have two unrelated referrals until the original came, and a records system for good. The
 * original may never come, so a repeated request is accepted (journal/corrections.md).
 */
final class EarlyEdits {
  private static final int MAX_EDIT_COUNT = 1_024;

  /** Applies while the original is deferred too. */
  private static final int MAX_CHAINED_REFUSAL_COUNT = 3;

  private final Map<String, Integer> refusalCountsById = new LinkedHashMap<>();

  /**
   * Returns the instance id of the original that {@code submission} should wait for, or "". An
   * urgent edit does not wait, nor does one on a restored, wiped or replacement handset, whose
   * outbox lacks earlier forms.
   */
  static String findAwaitedId(Services services, Submission submission) {
    return submission.priority() == Priority.URGENT
            || services.status().getIncarnation() > Member.getFirstIncarnationOf(0)
        ? ""
        : submission.findUnsentOriginalId(services.messages()).orElse("");
  }

  /** Throws unless the edit {@code instanceId} has waited enough for {@code awaitedId}. */
  synchronized void requireNotEarly(String instanceId, String awaitedId) {
    int refusalCount = refusalCountsById.getOrDefault(instanceId, 0);
    int maxCount = refusalCountsById.containsKey(awaitedId) ? MAX_CHAINED_REFUSAL_COUNT : 1;
    if (awaitedId.isEmpty()) {
      refusalCountsById.remove(instanceId);
    } else if (refusalCount < maxCount
        && (refusalCount > 0 || refusalCountsById.size() < MAX_EDIT_COUNT)) {
      refusalCountsById.put(instanceId, refusalCount + 1);
      throw new HttpException(
          Status.SERVICE_UNAVAILABLE,
          "NOT SENT: this is an edit of a form that this device has not sent. Send the earlier"
              + " version if you have it, and then send this one again.");
    }
  }
}
