package org.vikela.core.discovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;

/**
 * Selects the mode in which the contacts that it expects to capture are worth most, less the
 * energy. No mode is below the floor, in which a device that spends its budget on listening finds
 * this one.
 */
public final class PredictivePolicy implements ListeningPolicy {
  /** Multiplies the value of a predicted contact. Raise it for delivery, lower it for energy. */
  static final Parameter EFFORT = new Parameter("listening.effort", 1, 0.001, 1000);

  /** On the default budget, a contact is worth the energy of this much time in the lowest scan. */
  private static final double CONTACT_VALUE_HOURS = 24;

  /** A village's only outside contact of the day is worth this many contacts an hour, all day. */
  private static final double SOLE_VISITOR_CONTACTS_PER_HOUR = 32;

  /** With a stranded note, a device listens as if it expected at least this rate. */
  private static final double STRANDED_CONTACTS_PER_HOUR = 0.25;

  private static final double SHORTEST_VISIT_SECONDS = 20;
  private static final double MAX_VISIT_MISS_RATIO = 0.05;

  private static final List<Long> PROBE_PERIODS_MICROS =
      List.of(ListeningMode.MAX_PROBE_PERIOD_MICROS, 4 * Micros.MINUTE, Micros.MINUTE);

  /**
   * A mode and its capture ratios.
   *
   * @param aloneRatio with the usual peers
   * @param accompaniedRatio with the usual peers, beside permanent neighbors
   * @param visitorRatio with a visitor that expects few contacts or none
   */
  private record Option(
      ListeningMode mode, double aloneRatio, double accompaniedRatio, double visitorRatio) {}

  private final ModeModel model;
  private final double effort;
  private final double sustainableWatts;
  private final List<Option> options = new ArrayList<>();

  /** The power that is worth spending to capture one contact an hour. */
  private final double contactWatts;

  /** The power of each option among {@link #costedNeighborCount} neighbors. */
  private final double[] optionWatts;

  private int costedNeighborCount = -1;

  public PredictivePolicy(DeviceSettings settings) {
    RadioProfile radio = settings.radio();
    model = new ModeModel(radio);
    List<ListeningMode> modes = listModes();
    sustainableWatts = EnergyGovernor.getSustainableWatts(radio);
    ListeningMode floor = findFloor(modes);
    for (ListeningMode mode : modes) {
      if (!mode.isProbing() || mode.advert().compareTo(floor.advert()) >= 0) {
        options.add(
            new Option(
                mode,
                model.estimateCaptureRatio(mode, false),
                model.estimateCaptureRatio(mode, true),
                (model.computeCaptureRatio(mode, floor)
                        + model.computeCaptureRatio(mode, ModeModel.LOWEST_SCAN))
                    / 2));
      }
    }
    optionWatts = new double[options.size()];
    effort = settings.policies().getValue(EFFORT);
    contactWatts =
        CONTACT_VALUE_HOURS
            * model.computeWatts(ModeModel.LOWEST_SCAN, 0)
            * sustainableWatts
            / EnergyGovernor.getSustainableWatts(DeviceSettings.DEFAULT.radio());
  }

  @Override
  public ListeningMode selectMode(Conditions conditions, double energyPrice) {
    updateCosts(conditions.permanentNeighborCount());
    double contactsPerHour =
        Math.max(
            effort * conditions.contactsPerHour(),
            conditions.stranded() ? STRANDED_CONTACTS_PER_HOUR : 0);
    // A visit matters as far as no other is expected on that day, and it can come at any hour.
    double visitorsPerHour =
        SOLE_VISITOR_CONTACTS_PER_HOUR * StrictMath.exp(-conditions.outsideContactsPerDay());
    int bestIndex = 0;
    double bestUtility = Double.NEGATIVE_INFINITY;
    for (int index = 0; index < optionWatts.length; index++) {
      Option option = options.get(index);
      double capturedPerHour =
          contactsPerHour
                  * (costedNeighborCount == 0 ? option.aloneRatio() : option.accompaniedRatio())
              + visitorsPerHour * option.visitorRatio();
      double utility = contactWatts * capturedPerHour - energyPrice * optionWatts[index];
      // A busy device that ran above its mean budget would lack the energy for its sessions later.
      if (utility > bestUtility && optionWatts[index] <= sustainableWatts) {
        bestIndex = index;
        bestUtility = utility;
      }
    }
    return options.get(bestIndex).mode();
  }

  private void updateCosts(int neighborCount) {
    if (neighborCount != costedNeighborCount) {
      costedNeighborCount = neighborCount;
      Arrays.setAll(
          optionWatts, index -> model.computeWatts(options.get(index).mode(), neighborCount));
    }
  }

  /** Returns the cheapest of {@code modes} that some affordable mode finds in a short visit. */
  private ListeningMode findFloor(List<ListeningMode> modes) {
    for (ListeningMode visitor : modes) {
      for (ListeningMode host : modes) {
        if (model.computeWatts(host, 0) <= sustainableWatts
            && model.computeMissRatio(host, visitor, SHORTEST_VISIT_SECONDS)
                <= MAX_VISIT_MISS_RATIO) {
          return visitor;
        }
      }
    }
    return ListeningMode.MINIMUM;
  }

  /** Returns the modes that advertise, the cheapest first. */
  private List<ListeningMode> listModes() {
    List<ListeningMode> modes = new ArrayList<>();
    for (AdvertInterval advert :
        List.of(AdvertInterval.MILLIS_1000, AdvertInterval.MILLIS_250, AdvertInterval.MILLIS_100)) {
      for (long periodMicros : PROBE_PERIODS_MICROS) {
        modes.add(ListeningMode.createProbing(advert, periodMicros));
      }
      for (ScanMode scan : List.of(ScanMode.LOW_POWER, ScanMode.BALANCED, ScanMode.CONTINUOUS)) {
        modes.add(ListeningMode.createScanning(advert, scan));
      }
    }
    modes.sort(Comparator.comparingDouble(mode -> model.computeWatts(mode, 0)));
    return modes;
  }
}
