package org.vikela.runtime.api.note;

import java.io.IOException;
import org.bouncycastle.util.encoders.Hex;
import org.vikela.core.message.NoteLock;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Route;

/** Applies the {@link NoteLock} to routes, for every token and key. */
final class LockedRoutes {
  private LockedRoutes() {}

  static Route applyLock(Route route) {
    return new Route(
        route.method(),
        route.path(),
        route.authorizer(),
        request -> handleIfUnlocked(route, request));
  }

  private static Response handleIfUnlocked(Route route, Request request) throws IOException {
    String permit =
        route.path().equals(Archive.PATH) ? request.parseQuery().findText("permit").orElse("") : "";
    if (!permit.matches("([0-9a-f]{128})?")) {
      throw HttpException.createBadRequest("permit must be 128 hexadecimal digits");
    }
    requireAccess(request, permit);
    Response response = route.handler().handleRequest(request);
    if (route.method().equals("GET") && request.parseQuery().findText("wait_s").isPresent()) {
      // The revocation may have arrived during the long poll.
      requireAccess(request, permit);
    }
    return response;
  }

  private static void requireAccess(Request request, String permit) {
    request
        .getDevice()
        .query(
            services -> {
              services.messages().getLock().requireAccess(Hex.decode(permit));
              return true;
            });
  }
}
