package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.function.Consumer;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.routing.Trips;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** The user's declared trips. Every call answers with the trips that remain. */
final class TripHandlers {
  private TripHandlers() {}

  static Response listTrips(Request request) {
    return Response.fromJson(Status.OK, request.getDevice().query(TripHandlers::encodeTrips));
  }

  static Response declareTrip(Request request) throws IOException {
    Fields body = request.parseJsonBody("village", "departure_in_s");
    String village = body.getText("village");
    long leadMicros = body.findMicros("departure_in_s").orElse(0L);
    return changeTrips(request, trips -> trips.declareTrip(village, leadMicros));
  }

  static Response cancelTrip(Request request) {
    String village = request.parseQuery().getText("village");
    return changeTrips(request, trips -> trips.cancelTrip(village));
  }

  private static Response changeTrips(Request request, Consumer<Trips> change) {
    return Response.fromJson(
        Status.OK,
        request
            .getDevice()
            .call(
                services -> {
                  change.accept(services.trips());
                  return encodeTrips(services);
                }));
  }

  private static ObjectNode encodeTrips(Services services) {
    ObjectNode json = Json.createObject();
    ArrayNode array = json.putArray("trips");
    for (Trips.DeclaredTrip trip : services.trips().listTrips()) {
      ObjectNode fields =
          array
              .addObject()
              .put("village", trip.village())
              .put("departure_in_s", trip.leadMicros() / Micros.SECOND);
      Member relay = services.advisor().findRelayToPass(trip);
      if (relay != null) {
        fields.set("relay", RosterJson.encodeMember(relay));
      }
    }
    return json;
  }
}
