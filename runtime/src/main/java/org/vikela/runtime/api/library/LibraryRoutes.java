package org.vikela.runtime.api.library;

import java.util.List;
import org.vikela.runtime.http.Route;

/** The routes of this package. */
public final class LibraryRoutes {
  public static final List<Route> ROUTES =
      List.of(
          new Route("POST", "/v1/files", FileHandlers::publishFile),
          new Route("GET", "/v1/files", LibraryHandlers::listFiles),
          new Route("GET", "/v1/files/{sha256}", FileHandlers::getFile),
          new Route("PATCH", "/v1/files/{sha256}", FileHandlers::updateFile),
          new Route("DELETE", "/v1/files/{sha256}", FileHandlers::withdrawFile),
          new Route("PUT", "/v1/files/{sha256}/request", FileHandlers::requestFile),
          new Route("DELETE", "/v1/files/{sha256}/request", FileHandlers::cancelRequest),
          new Route(
              "GET",
              "/v1/files/{sha256}/content",
              FileHandlers::mayReadContent,
              FileHandlers::getContent),
          new Route("DELETE", "/v1/files/{sha256}/content", FileHandlers::removeContent),
          new Route("POST", "/v1/library/seen", LibraryHandlers::markSeen),
          new Route(
              "GET",
              LibraryHandlers.EXPORT_PATH,
              request -> request.mayReadPath(LibraryHandlers.EXPORT_PATH),
              LibraryHandlers::exportTitles),
          new Route("POST", "/v1/library/import", LibraryHandlers::importTitles),
          new Route("GET", "/v1/alerts", AlertHandlers::listAlerts),
          new Route("POST", "/v1/alerts", AlertHandlers::sendAlert),
          new Route("DELETE", "/v1/alerts/{alert_id}", AlertHandlers::withdrawAlert),
          new Route("POST", "/v1/alerts/{alert_id}/open", AlertHandlers::markOpened),
          new Route("POST", "/v1/alerts/{alert_id}/ring", AlertHandlers::markRung));

  /** These reveal no content, and the PIN does not lock them. */
  public static final List<Route> RING_ROUTES =
      List.of(
          new Route("GET", "/v1/rings", AlertHandlers::listRings),
          new Route("POST", "/v1/rings/{alert_id}", AlertHandlers::recordRing));

  private LibraryRoutes() {}
}
