package org.vikela.core.crowd.planner;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.crowd.beacon.Attendee;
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
          | (1 << InventoryPage.encodeAvailability(Availability.HELD))
          | (1 << InventoryPage.encodeAvailability(Availability.CONFINED));

  /** An inventory may still claim a title this long after a segment of it was received. */
  private static final long INVENTORY_DELAY_MICROS = 10 * Micros.MINUTE;

  private record Resident(Attendee attendee, InventoryLog.Inventory inventory) {}

  private final int index;
  private final CatalogPages pages;
  private final List<Resident> residents = new ArrayList<>();

  /** For each position in the catalog, one bit for each code that some resident states. */
  private final char[] codeSets;

  private double spareJoules;
  private long oldestBeaconMicros = Long.MAX_VALUE;
  private long arrivalMicros = Long.MAX_VALUE;

  Village(int index, CatalogPages pages) {
    this.index = index;
    this.pages = pages;
    codeSets = new char[pages.getCatalogSize()];
  }

  /** Takes time linear in the catalog. The claims of a device that is out of energy are ignored. */
  void addResident(Attendee attendee, InventoryLog.Inventory inventory) {
    residents.add(new Resident(attendee, inventory));
    arrivalMicros = Math.min(arrivalMicros, inventory.getArrivalMicros());
    oldestBeaconMicros = Math.min(oldestBeaconMicros, attendee.getHeardMicros());
    double joules = attendee.status().getSpareJoules(EnergyUse.CUSTODY);
    spareJoules = Math.max(spareJoules, joules - DownloadPolicy.SENDING_RESERVE_JOULES);
    int countedCodes = joules > 0 ? -1 : ~InventoryPage.CLAIM_CODES;
    for (int pageIndex = 0; pageIndex < pages.getPageCount(); pageIndex++) {
      InventoryPage page = inventory.findPage(pageIndex, pages);
      if (page != null) {
        int firstPosition = pages.getFirstPosition(pageIndex);
        int titleCount = pages.countTitles(pageIndex);
        for (int offset = 0; offset < titleCount; offset++) {
          codeSets[firstPosition + offset] |= (char) ((1 << page.getCode(offset)) & countedCodes);
        }
      }
    }
  }

  int getIndex() {
    return index;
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

  /** Returns the residents whose code for the title at {@code position} is in {@code codeSet}. */
  List<Attendee> listResidents(int position, int codeSet) {
    List<Attendee> matches = new ArrayList<>();
    if ((codeSets[position] & codeSet) == 0) {
      return matches;
    }
    int pageIndex = pages.findPage(position);
    for (Resident resident : residents) {
      InventoryPage page = resident.inventory().findPage(pageIndex, pages);
      if (page != null
          && ((1 << page.getCode(position - pages.getFirstPosition(pageIndex))) & codeSet) != 0) {
        matches.add(resident.attendee());
      }
    }
    return matches;
  }
}
