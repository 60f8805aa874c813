package org.vikela.core.crowd.planner;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.cache.HomeRegion;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.beacon.InventoryPage;
import org.vikela.core.crowd.transfer.CatalogPages;
import org.vikela.core.crowd.transfer.DownloadPolicy;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.model.Availability;
import org.vikela.core.kernel.Micros;

/** The attendees of one village with their inventories, for the planning of one round. */
final class Village {
  private static final int SERVED_CODES =
      (1 << InventoryPage.encodeAvailability(Availability.IN_VILLAGE))
          | (1 << InventoryPage.encodeAvailability(Availability.HELD));

  /** An inventory may still claim a title this long after a segment of it was received. */
  private static final long INVENTORY_DELAY_MICROS = 10 * Micros.MINUTE;

  private record Resident(Attendee attendee, char[] codeBits) {}

  private final int index;
  private final CatalogPages pages;
  private final List<Resident> residents = new ArrayList<>();

  /** For each position in the catalog, one bit for each code that some resident states. */
  private final char[] codeSets;

  private double spareJoules;
  private int regionLabel = HomeRegion.UNKNOWN_LABEL;
  private long oldestBeaconMicros = Long.MAX_VALUE;
  private long arrivalMicros = Long.MAX_VALUE;

  Village(int index, CatalogPages pages) {
    this.index = index;
    this.pages = pages;
    codeSets = new char[pages.getCatalogSize()];
  }

  /** Takes time linear in the catalog. The claims of a device that is out of energy are ignored. */
  void addResident(Attendee attendee, InventoryLog.Inventory inventory) {
    char[] codeBits = inventory.getCodeBits(pages);
    residents.add(new Resident(attendee, codeBits));
    arrivalMicros = Math.min(arrivalMicros, inventory.getArrivalMicros());
    oldestBeaconMicros = Math.min(oldestBeaconMicros, attendee.getHeardMicros());
    regionLabel = Math.max(regionLabel, attendee.status().regionLabel());
    double joules = attendee.status().getSpareJoules(EnergyUse.CUSTODY);
    spareJoules = Math.max(spareJoules, joules - DownloadPolicy.SENDING_RESERVE_JOULES);
    char countedCodes = (char) (joules > 0 ? -1 : ~InventoryPage.CLAIM_CODES);
    for (int position = 0; position < codeSets.length; position++) {
      codeSets[position] |= (char) (codeBits[position] & countedCodes);
    }
  }

  int getIndex() {
    return index;
  }

  int getRegionLabel() {
    return regionLabel;
  }

  /** Returns a time before which the village's claims reflect every broadcast. */
  long getStatedMicros() {
    return Math.max(arrivalMicros, oldestBeaconMicros - INVENTORY_DELAY_MICROS);
  }

  /** Returns the most that any resident would spend on receiving a broadcast. */
  double getSpareJoules() {
    return spareJoules;
  }

  int getCodeSet(int position) {
    return codeSets[position];
  }

  boolean hasTitle(int position) {
    return (codeSets[position] & SERVED_CODES) != 0;
  }

  /** Returns the weight of the village's claim on the title at {@code position}, or 0. */
  double getClaimWeight(int position) {
    return hasTitle(position)
        ? 0
        : InventoryPage.decodeOpenWeight(codeSets[position])
            + Interest.VILLAGE_FORECAST_SHARE
                * InventoryPage.decodeForecastWeight(codeSets[position]);
  }

  /** Returns the residents that are the best receivers of the title at {@code position}. */
  List<Attendee> listClaimants(int position) {
    int codeSet = codeSets[position] & InventoryPage.CLAIM_CODES;
    return listResidents(
        position,
        InventoryPage.decodeOpenWeight(codeSet) > 0 ? Integer.highestOneBit(codeSet) : codeSet);
  }

  /** Returns the residents whose code for the title at {@code position} is in {@code codeSet}. */
  List<Attendee> listResidents(int position, int codeSet) {
    List<Attendee> matches = new ArrayList<>();
    if ((codeSets[position] & codeSet) == 0) {
      return matches;
    }

    for (Resident resident : residents) {
      if ((resident.codeBits()[position] & codeSet) != 0) {
        matches.add(resident.attendee());
      }
    }
    return matches;
  }
}
