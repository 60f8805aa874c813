package org.vikela.core.crowd.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.InventoryPage;
import org.vikela.core.crowd.transfer.CatalogPages;

/** The inventories of one round's attendees, by village and by region. */
final class Census {
  private final List<Village> villages;
  private final List<Region> regions;
  private final Map<Integer, Region> regionsByVillage = new HashMap<>();
  private final Map<Integer, Attendee> attendeesByIndex = new HashMap<>();

  /** Takes time proportional to the number of {@code attendees} times that of titles. */
  Census(List<Attendee> attendees, Hosts hosts, InventoryLog inventories, CatalogPages pages) {
    Map<Integer, Village> villagesByIndex = new LinkedHashMap<>();
    for (Attendee attendee : attendees) {
      attendeesByIndex.put(attendee.getIndex(), attendee);
      InventoryLog.Inventory inventory = inventories.findInventory(attendee.getIndex());
      if (inventory != null) {
        villagesByIndex
            .computeIfAbsent(attendee.getVillage(), index -> new Village(index, pages))
            .addResident(attendee, inventory);
      }
    }
    villages = new ArrayList<>(villagesByIndex.values());

    // Visitors that have not yet learned their region count as one region.
    Map<Integer, Region> regionsByLabel = new LinkedHashMap<>();
    for (Village village : villages) {
      int label =
          hosts.containsVillage(village.getIndex()) ? hosts.getLabel() : village.getRegionLabel();
      Region region = regionsByLabel.computeIfAbsent(label, key -> new Region());
      region.addVillage(village);
      regionsByVillage.put(village.getIndex(), region);
    }
    regions = new ArrayList<>(regionsByLabel.values());
  }

  int getAttendeeCount() {
    return attendeesByIndex.size();
  }

  @Nullable Attendee findAttendee(int memberIndex) {
    return attendeesByIndex.get(memberIndex);
  }

  List<Region> getRegions() {
    return regions;
  }

  /** Returns null if no inventory from the village has been heard. */
  @Nullable Region findRegion(int villageIndex) {
    return regionsByVillage.get(villageIndex);
  }

  boolean hasHolder(int position) {
    for (Village village : villages) {
      if ((village.getCodeSet(position) & InventoryPage.HOLDER_CODES) != 0) {
        return true;
      }
    }
    return false;
  }

  List<Attendee> listHolders(int position) {
    List<Attendee> holders = new ArrayList<>();
    for (Village village : villages) {
      holders.addAll(village.listResidents(position, InventoryPage.HOLDER_CODES));
    }
    return holders;
  }
}
