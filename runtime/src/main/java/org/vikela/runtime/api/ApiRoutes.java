package org.vikela.runtime.api;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.runtime.api.library.LibraryRoutes;
import org.vikela.runtime.api.note.NoteRoutes;
import org.vikela.runtime.http.Route;

/** The route table of the device API. */
public final class ApiRoutes {
  private static final List<Route> DEVICE_ROUTES =
      List.of(
          new Route("GET", "/v1/trips", TripHandlers::listTrips),
          new Route("PUT", "/v1/trips", TripHandlers::declareTrip),
          new Route("DELETE", "/v1/trips", TripHandlers::cancelTrip),
          new Route("PUT", "/v1/data-budget", UplinkHandlers::setDataBudget),
          new Route("DELETE", "/v1/data-budget", UplinkHandlers::resetDataBudget),
          new Route("GET", "/v1/fleet", FleetHandlers::getFleet),
          new Route("GET", "/v1/fleet/referrals", ReferralHandlers::getReferrals),
          new Route(
              "GET",
              ReferralHandlers.CSV_PATH,
              ReferralHandlers::mayReadCsv,
              ReferralHandlers::exportCsv),
          new Route(
              "GET", FleetHandlers.CSV_PATH, FleetHandlers::mayReadCsv, FleetHandlers::exportCsv),
          new Route("GET", "/v1/damage", DamageHandlers::listDamage),
          new Route("GET", "/v1/status", DeviceHandlers::getStatus),
          new Route("GET", "/v1/roster", RosterHandlers::getRoster),
          new Route("PUT", "/v1/roster", RosterHandlers::importRoster),
          new Route("GET", "/v1/roster/entries", RosterHandlers::listEntries),
          new Route("GET", InvitationHandlers.PATH, InvitationHandlers::getInvitations),
          new Route("PUT", InvitationHandlers.PATH, InvitationHandlers::replaceInvitations),
          new Route("GET", "/v1/catalog/changes", CatalogChangeHandlers::listChanges),
          Metrics.createRoute(List::of));

  public static final List<Route> ROUTES =
      Stream.of(
              NoteRoutes.ROUTES,
              LibraryRoutes.ROUTES,
              LibraryRoutes.RING_ROUTES,
              DEVICE_ROUTES,
              PinHandlers.ROUTES)
          .flatMap(List::stream)
          .collect(
              Collectors.collectingAndThen(Collectors.toList(), Collections::unmodifiableList));

  private ApiRoutes() {}

  public static boolean isAllowedWhileLocked(Route route) {
    return PinHandlers.ROUTES.contains(route) || LibraryRoutes.RING_ROUTES.contains(route);
  }
}
