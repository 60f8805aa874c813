package org.vikela.core.crowd.notes;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.message.buffer.Copy;

/**
 * The value of a session with each attendee, summed over the copies that it has not been offered. A
 * session costs 1.
 */
final class PartnerUtilities {
  /** The value of offering a note to its destination. */
  private static final Parameter DELIVERY = new Parameter("crowd.delivery_utility", 3, 0, 1e6);

  /** The value of moving a new urgent note to the best carrier. */
  private static final Parameter CARRIER = new Parameter("crowd.carrier_utility", 20, 0, 1e6);

  /** The value of offering a note to any attendee of its destination's village. */
  private static final Parameter RESIDENT = new Parameter("crowd.resident_utility", 1.5, 0, 1e6);

  static final List<Parameter> PARAMETERS = List.of(DELIVERY, CARRIER, RESIDENT);

  /** A routine note matters because it delays an urgent successor. */
  private static final double ROUTINE_WEIGHT = 0.2;

  /** A note's weight halves at this age, and falls with the fourth power of its age afterwards. */
  private static final double HALF_WEIGHT_MICROS = 24.0 * Micros.HOUR;

  /** Each carrier that has been offered a copy lowers the value of the next by this factor. */
  private static final double REPEAT_FACTOR = 0.5;

  private final MeetingLog meetings;
  private final Policies policies;
  private final long ageMicros;
  private final int ownIndex;
  private final Map<Integer, Double> utilities = new TreeMap<>();

  PartnerUtilities(MeetingLog meetings, Kernel kernel, int ownIndex) {
    this.ownIndex = ownIndex;
    this.meetings = meetings;
    policies = kernel.getPolicies();
    ageMicros = kernel.getClock().getAgeMicros();
  }

  Map<Integer, Double> getUtilities() {
    return utilities;
  }

  /** A note that {@code destination} lists as received is worth a session to its sender only. */
  void addDestination(Attendee destination, List<Copy> copies) {
    int offeredSerial = meetings.getOfferedSerial(destination.getIndex());
    for (Copy copy : copies) {
      boolean useful =
          destination.hasEntry(Field.RECEIVED, copy.getMessageId())
              ? copy.getSender() == ownIndex
              : copy.isNewTo(destination.getIndex(), offeredSerial);
      if (useful) {
        utilities.merge(destination.getIndex(), policies.getValue(DELIVERY), Double::sum);
      }
    }
  }

  /**
   * Values {@code resident} for {@code copies} that no resident of its village has been offered.
   */
  void addResident(int resident, int village, List<Copy> copies) {
    int offeredSerial = meetings.getVillageOfferedSerial(village);
    for (Copy copy : copies) {
      if (canMove(copy) && copy.isNewTo(resident, offeredSerial)) {
        utilities.merge(
            resident, policies.getValue(RESIDENT) * computeFreshness(copy), Double::sum);
      }
    }
  }

  /**
   * Values each of {@code carriers}. A last token only moves, and so gains the difference in reach;
   * a spare token adds a carrier.
   */
  void addCarriers(List<CarrierRanking.Carrier> carriers, int ownCost, List<Copy> copies) {
    int bestCost = Math.min(ownCost, carriers.get(0).cost());
    double ownReach = NoteAdvertiser.toReach(ownCost - bestCost);
    int[] indexes = new int[carriers.size()];
    int[] offeredSerials = new int[carriers.size()];
    double[] reaches = new double[carriers.size()];
    double[] sums = new double[carriers.size()];
    Arrays.setAll(indexes, rank -> carriers.get(rank).index());
    Arrays.setAll(offeredSerials, rank -> meetings.getOfferedSerial(indexes[rank]));
    Arrays.setAll(reaches, rank -> NoteAdvertiser.toReach(carriers.get(rank).cost() - bestCost));
    for (Copy copy : copies) {
      if (!canMove(copy)) {
        continue;
      }

      double weight = (copy.isUrgent() ? 1 : ROUTINE_WEIGHT) * computeFreshness(copy);
      for (int rank = 0; rank < sums.length; rank++) {
        weight *= copy.isNewTo(indexes[rank], offeredSerials[rank]) ? 1 : REPEAT_FACTOR;
      }
      double lostReach = copy.getTokenCount() > 1 ? 0 : ownReach;
      for (int rank = 0; rank < sums.length; rank++) {
        sums[rank] +=
            copy.isNewTo(indexes[rank], offeredSerials[rank])
                ? weight * Math.max(0, reaches[rank] - lostReach)
                : 0;
      }
    }
    for (int rank = 0; rank < sums.length; rank++) {
      utilities.merge(
          carriers.get(rank).index(), policies.getValue(CARRIER) * sums[rank], Double::sum);
    }
  }

  private boolean canMove(Copy copy) {
    return copy.getSender() != ownIndex || copy.getTokenCount() > 1;
  }

  private double computeFreshness(Copy copy) {
    double age = (ageMicros - copy.getPriorityStartMicros()) / HALF_WEIGHT_MICROS;
    return 1 / (1 + age * age * age * age);
  }
}
