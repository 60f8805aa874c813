package org.vikela.runtime.api.library;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.ImportState;
import org.vikela.runtime.content.ContentTypes;
import org.vikela.runtime.content.FileContent;
import org.vikela.runtime.content.TitleFileReader;
import org.vikela.runtime.content.TitleFileWriter;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** The calls on sets of titles: listing, marking as seen, export and import. */
final class LibraryHandlers {
  static final String EXPORT_PATH = "/v1/library/export";

  private LibraryHandlers() {}

  static Response listFiles(Request request) {
    FileJson encoder = new FileJson(request);
    TitleQuery query = new TitleQuery(request, encoder::isNew);
    List<FileInfo> matches = query.listMatches();
    ObjectNode json = Json.createObject();
    ArrayNode files = json.putArray("files");
    query.selectPage(matches).forEach(file -> files.add(encoder.encodeFile(file)));
    query.listValues(FileInfo.Listing::course).forEach(json.putArray("courses")::add);
    query.listValues(FileInfo.Listing::language).forEach(json.putArray("languages")::add);
    List<FileContent> exportable = listExportable(request, matches.stream());
    json.put("match_count", matches.size())
        .put("new_count", query.countNewTitles())
        .putObject("export")
        .put("path", request.appendKey(EXPORT_PATH))
        .put("title_count", exportable.size())
        .put(
            "size_bytes",
            exportable.stream().mapToLong(title -> title.listing().sizeBytes()).sum());
    return Response.fromJson(Status.OK, json);
  }

  static Response markSeen(Request request) {
    FileJson encoder = new FileJson(request);
    List<FileInfo> unseen = new TitleQuery(request, encoder::isNew).listMatches();
    unseen.removeIf(file -> !encoder.isNew(file));
    request
        .getDevice()
        .run(
            services ->
                unseen.forEach(file -> services.files().getSeenTitles().markSeen(file.id())));
    return Response.fromJson(Status.OK, Json.createObject().put("marked_count", unseen.size()));
  }

  static Response exportTitles(Request request) throws IOException {
    FileContent.requireUnlocked(request.getDevice());
    TitleQuery query = new TitleQuery(request, new FileJson(request)::isNew);
    List<FileContent> titles = listExportable(request, query.selectPage(query.listMatches()));
    if (titles.isEmpty()) {
      throw new HttpException(
          Status.CONFLICT, "no live title that matches is whole on this device");
    }
    request.exchange().heap().reserveBytes(FileContent.READ_BYTES);
    return ContentTypes.setTypeHeaders(
        new Response(
            Status.OK,
            Response.UNKNOWN_LENGTH,
            output -> TitleFileWriter.writeTitles(request.getDevice(), titles, output)),
        request.parseQuery().findText("course").orElse("library") + ".titles",
        "");
  }

  static Response importTitles(Request request) throws IOException {
    DeviceAccess device = request.getDevice();
    Set<FileId> verifiedIds = new HashSet<>();
    for (String hex : request.parseQuery().findText("verified").orElse("").split(",", -1)) {
      if (!hex.isEmpty()) {
        verifiedIds.add(FileHandlers.parseFileId("verified", hex));
      }
    }
    TitleFileReader reader =
        new TitleFileReader(
            device, request.exchange().openBufferedBody(TitleFileReader.HEAP_BYTES), verifiedIds);
    Map<FileId, ImportState> states = reader.importTitles();
    Map<FileId, String> names = new HashMap<>();
    for (FileInfo file : device.query(services -> services.files().listFiles())) {
      Optional.ofNullable(file.listing())
          .ifPresent(listing -> names.putIfAbsent(file.id(), listing.name()));
    }
    ObjectNode json = Json.createObject();
    ArrayNode titles = json.putArray("titles");
    states.forEach(
        (id, state) -> {
          ObjectNode title =
              titles.addObject().put("sha256", id.toHex()).put("name", names.get(id));
          title.put("outcome", Json.formatEnum(state));
          if (reader.isVerified(id)) {
            title.put("verified", true);
          }
        });
    return Response.fromJson(Status.OK, json);
  }

  /** Returns each whole and live content once, whatever its number of names. */
  private static List<FileContent> listExportable(Request request, Stream<FileInfo> files) {
    Map<FileId, FileContent> contents = new LinkedHashMap<>();
    files
        .filter(file -> file.state().isWhole() && file.state().isLive())
        .forEachOrdered(
            file -> contents.put(file.id(), FileContent.fromFile(request.getDevice(), file)));
    return new ArrayList<>(contents.values());
  }
}
