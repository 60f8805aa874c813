package org.vikela.runtime.server;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Route;
import org.vikela.runtime.http.Status;

/** The web app and the OpenAPI file. They hold no device data, so they need no token. */
final class AssetRoutes {
  static final List<Route> ROUTES =
      List.of(
          createRoute(
              "",
              request ->
                  Response.fromStatus(Status.PERMANENT_REDIRECT)
                      .setHeader("Location", request.target().basePath() + "/")),
          createRoute("/", request -> readAsset("index.html")),
          createRoute("/openapi.yaml", request -> readAsset("openapi.yaml")),
          createRoute("/app/{name}", request -> readAsset(request.getPathParameter("name"))));

  private static final Pattern ASSET_NAME = Pattern.compile("[a-z-]+\\.([a-z]+)");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html",
          "text/html",
          "css",
          "text/css",
          "js",
          "text/javascript",
          "svg",
          "image/svg+xml",
          "yaml",
          "application/yaml");

  private AssetRoutes() {}

  private static Route createRoute(String path, Route.Handler handler) {
    return new Route("GET", path, request -> true, handler);
  }

  private static Response readAsset(String name) throws IOException {
    Matcher matcher = ASSET_NAME.matcher(name);
    String mediaType = matcher.matches() ? MEDIA_TYPES.get(matcher.group(1)) : null;
    try (InputStream asset =
        mediaType == null ? null : AssetRoutes.class.getResourceAsStream("/vikela-app/" + name)) {
      if (asset == null) {
        throw new HttpException(Status.NOT_FOUND, "the web app has no such file");
      }
      return Response.fromBytes(
          Status.OK, mediaType + "; charset=utf-8", IOUtils.toByteArray(asset));
    }
  }
}
