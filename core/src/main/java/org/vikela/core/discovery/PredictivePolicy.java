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
  /** Multiplies the value of a contact. Raise it for delivery, lower it for energy. */
  static final Parameter EFFORT = new Parameter("listening.effort", 1, 0.001, 1000);

  /** On the default budget, a contact is worth the energy of this much time in the lowest scan. */
  private static final double CONTACT_VALUE_HOURS = 32;

  /** A village's only outside contact of the day is worth this many contacts an hour, all day. */
  private static final double SOLE_VISITOR_CONTACTS_PER_HOUR = 16;

  private static final double URGENT_FACTOR = 1.5;
  private static final double SHORTEST_VISIT_SECONDS = 20;
  private static final double MAX_VISIT_MISS_RATIO = 0.05;

  private static final List<Long> PROBE_PERIODS_MICROS =
      List.of(ListeningMode.MAX_PROBE_PERIOD_MICROS, 4 * Micros.MINUTE, Micros.MINUTE);

  private static final ListeningMode LOWEST_SCAN =
      ListeningMode.createScanning(AdvertInterval.MILLIS_1000, ScanMode.LOW_POWER);

  /**
   * A mode and its capture ratios with three kinds of peer.
   *
   * @param mutualRatio with a peer in the same mode, as those who meet at one hour tend to be
   * @param scannerRatio with a peer in the lowest scan
   * @param floorRatio with a peer at the floor
   */
  private record Option(
      ListeningMode mode, double mutualRatio, double scannerRatio, double floorRatio) {}

  private final ModeModel model;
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
    ListeningMode floor = findFloor(modes, EnergyGovernor.getSustainableWatts(radio));
    for (ListeningMode mode : modes) {
      if (!mode.isProbing() || mode.advert().compareTo(floor.advert()) >= 0) {
        options.add(
            new Option(
                mode,
                model.computeCaptureRatio(mode, mode),
                model.computeCaptureRatio(mode, LOWEST_SCAN),
                model.computeCaptureRatio(mode, floor)));
      }
    }
    optionWatts = new double[options.size()];
    contactWatts =
        settings.policies().getValue(EFFORT)
            * CONTACT_VALUE_HOURS
            * model.computeWatts(LOWEST_SCAN, 0)
            * EnergyGovernor.getSustainableWatts(radio)
            / EnergyGovernor.getSustainableWatts(DeviceSettings.DEFAULT.radio());
  }

  @Override
  public ListeningMode selectMode(Conditions conditions, double energyPrice) {
    updateCosts(conditions.permanentNeighborCount());
    double valueWatts = contactWatts * (conditions.carryingUrgent() ? URGENT_FACTOR : 1);
    // A visit matters as far as no other is expected on that day, and it can come at any hour.
    double visitorsPerHour =
        SOLE_VISITOR_CONTACTS_PER_HOUR * StrictMath.exp(-conditions.outsideContactsPerDay());
    int bestIndex = 0;
    double bestUtility = Double.NEGATIVE_INFINITY;
    for (int index = 0; index < optionWatts.length; index++) {
      Option option = options.get(index);
      // Peers without permanent neighbors keep scanning, whatever this device selects.
      double predictedRatio =
          costedNeighborCount == 0
              ? option.mutualRatio()
              : (option.mutualRatio() + option.scannerRatio()) / 2;
      double capturedPerHour =
          conditions.contactsPerHour() * predictedRatio
              + visitorsPerHour * (option.floorRatio() + option.scannerRatio()) / 2;
      double utility = valueWatts * capturedPerHour - energyPrice * optionWatts[index];
      if (utility > bestUtility) {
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
  private ListeningMode findFloor(List<ListeningMode> modes, double affordableWatts) {
    for (ListeningMode visitor : modes) {
      for (ListeningMode host : modes) {
        if (model.computeWatts(host, 0) <= affordableWatts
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
