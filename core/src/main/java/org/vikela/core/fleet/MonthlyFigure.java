package org.vikela.core.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.message.api.ReferralCounts;

/** Sums the devices' referrals by month and village. Its heap does not grow with the devices. */
public final class MonthlyFigure {
  public static final int MAX_NAMED_DEVICE_COUNT = 20;

  /** {@code history} is null if the device has never reported its referrals. */
  public record Source(Member device, @Nullable ReferralHistory history) {}

  /** The referrals of one village, or of all, in one month. */
  public static final class Row {
    private final List<Member> missingDevices = new ArrayList<>();
    private ReferralCounts counts = ReferralCounts.ZERO;
    private int deviceCount;
    private int missingCount;

    public ReferralCounts getCounts() {
      return counts;
    }

    public int getDeviceCount() {
      return deviceCount;
    }

    /** Returns the number of devices whose referrals may be missing from the counts. */
    public int getMissingCount() {
      return missingCount;
    }

    /** Returns the first {@link #MAX_NAMED_DEVICE_COUNT} of those devices. */
    public List<Member> getMissingDevices() {
      return Collections.unmodifiableList(missingDevices);
    }

    private void addDevice(Member device, ReferralCounts added, boolean complete) {
      counts = counts.add(added);
      deviceCount++;
      if (!complete && missingCount++ < MAX_NAMED_DEVICE_COUNT) {
        missingDevices.add(device);
      }
    }
  }

  private final int presentMonth;
  private final Map<Integer, Row> totals = new HashMap<>();
  private final Map<Integer, Map<String, Row>> villagesByMonth = new HashMap<>();

  /** {@code presentMonth} is one of {@link Months}. */
  public MonthlyFigure(int presentMonth) {
    this.presentMonth = presentMonth;
  }

  /** A withdrawn device counts in the months up to its last tally. */
  public void addDevice(Source source) {
    Member device = source.device;
    ReferralHistory history = source.history;
    int lastMonth =
        device.isActiveDevice()
            ? presentMonth
            : history == null ? -1 : Math.min(presentMonth, history.tally().month());
    for (int month = presentMonth - ReferralHistory.MONTH_COUNT + 1; month <= lastMonth; month++) {
      ReferralCounts counts = history == null ? ReferralCounts.ZERO : history.sumCounts(month);
      boolean complete = history != null && history.isComplete(month, presentMonth);
      totals.computeIfAbsent(month, key -> new Row()).addDevice(device, counts, complete);
      villagesByMonth
          .computeIfAbsent(month, key -> new TreeMap<>())
          .computeIfAbsent(device.enrolment().village(), key -> new Row())
          .addDevice(device, counts, complete);
    }
  }

  /** Returns the months from the present one back to the first that has a referral. */
  public List<Integer> listMonths() {
    List<Integer> months = new ArrayList<>();
    int firstMonth =
        totals.keySet().stream()
            .filter(month -> !getTotal(month).counts.equals(ReferralCounts.ZERO))
            .min(Comparator.naturalOrder())
            .orElse(presentMonth);
    for (int month = presentMonth; month >= firstMonth; month--) {
      months.add(month);
    }
    return months;
  }

  public Row getTotal(int month) {
    return totals.getOrDefault(month, new Row());
  }

  /** Returns the rows of {@code month} in the order of the villages' names. */
  public Map<String, Row> getVillages(int month) {
    return Collections.unmodifiableMap(villagesByMonth.getOrDefault(month, Map.of()));
  }
}
