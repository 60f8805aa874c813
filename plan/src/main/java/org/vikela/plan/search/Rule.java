package org.vikela.plan.search;

/** A way to choose changes without a search, with which a plan is compared. */
public enum Rule {
  MORE_COURIERS(
      "Repeat the present routes with the most late referrals, on other days or later in the day"),
  WORST_VILLAGES(
      "Send new couriers from a clinic through the villages with the most late referrals"),
  WORST_CLINICS(
      "Give the clinics with the most late referrals a courier for their villages and hospital"),
  VILLAGE_RELAYS("Place relays in the villages with the most late referrals"),
  VILLAGE_UPLINKS("Link the villages with a signal and the most late referrals to their clinics"),
  HOSPITAL_UPLINKS("Link the clinics with the most late referrals to their hospital"),
  VILLAGE_GATEWAYS(
      "Link the villages in radio range with the most late referrals to their clinics"),
  BEST_OF_RULES("For each change, evaluate all of these rules and follow the best");

  private final String description;

  Rule(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
