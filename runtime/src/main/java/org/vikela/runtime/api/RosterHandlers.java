package org.vikela.runtime.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterFile;
import org.vikela.core.identity.RosterLog;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;
import org.vikela.runtime.store.RosterFiles;

/** Lists and imports the roster a page at a time, so that the device keeps running meanwhile. */
final class RosterHandlers {
  /** About 200,000 entries. */
  private static final long MAX_ROSTER_BYTES = 32 << 20;

  private static final int PAGE_ENTRY_COUNT = 500;
  private static final int SIGNED_PAGE_ENTRY_COUNT = 100;
  private static final int PAGE_HEAP_BYTES = PAGE_ENTRY_COUNT << 10;

  private RosterHandlers() {}

  static Response getRoster(Request request) throws IOException {
    request.exchange().heap().reserveBytes(PAGE_HEAP_BYTES);
    DeviceAccess device = request.getDevice();
    int version = device.query(services -> services.membership().getVersion());
    return Response.streamJsonObject(json -> writeRoster(device, version, json));
  }

  static Response listEntries(Request request) throws IOException {
    long offset = request.parseQuery().findInteger("after", 0).orElse(0L);
    request.exchange().heap().reserveBytes(PAGE_HEAP_BYTES);
    ObjectNode page = Json.createObject();
    ArrayNode entries = page.putArray("entries");
    request
        .getDevice()
        .query(services -> readEntries(services.membership().getRoster().getLog(), offset))
        .forEach(entries::add);
    return Response.fromJson(Status.OK, page);
  }

  static Response importRoster(Request request) throws IOException {
    RosterLog roster = readRoster(request);
    DeviceAccess device = request.getDevice();
    for (int position = 0; position < roster.getEntryCount(); position += PAGE_ENTRY_COUNT) {
      int firstPosition = position;
      device.call(
          services -> {
            services.membership().importEntries(roster, firstPosition, PAGE_ENTRY_COUNT);
            return true;
          });
    }
    ObjectNode result =
        device.call(
            services -> {
              services.membership().finishImport(roster);
              Roster merged = services.membership().getRoster();
              return Json.createObject()
                  .put("version", merged.getVersion())
                  .put("entry_count", merged.getLog().getEntryCount())
                  .put("digest", RosterJson.formatDigest(merged))
                  .set("conflicts", RosterJson.encodeConflicts(merged));
            });
    ArrayNode pages = result.putArray("other_pages");
    int entryCount = result.path("entry_count").asInt();
    if (entryCount != roster.getEntryCount()) {
      BitSet uploaded = findPositions(device, roster);
      for (int offset = uploaded.nextClearBit(0);
          offset < entryCount;
          offset = uploaded.nextClearBit(offset + SIGNED_PAGE_ENTRY_COUNT)) {
        pages.add(offset);
      }
    }
    return Response.fromJson(Status.OK, result);
  }

  /** Returns the positions that the entries of {@code uploaded} have in the device's log. */
  private static BitSet findPositions(DeviceAccess device, RosterLog uploaded) {
    BitSet positions = new BitSet();
    for (int start = 0; start < uploaded.getEntryCount(); start += PAGE_ENTRY_COUNT) {
      List<RosterEntry> page =
          IntStream.range(start, Math.min(uploaded.getEntryCount(), start + PAGE_ENTRY_COUNT))
              .mapToObj(uploaded::readEntry)
              .collect(Collectors.toList());
      int[] found =
          device.query(
              services -> {
                Roster roster = services.membership().getRoster();
                return page.stream()
                    .mapToInt(
                        entry -> roster.findPosition(entry.getMember().index(), entry.getId()))
                    .toArray();
              });
      Arrays.stream(found).filter(position -> position >= 0).forEach(positions::set);
    }
    return positions;
  }

  private static List<byte[]> readEntries(RosterLog log, long offset) {
    List<byte[]> entries = new ArrayList<>();
    for (long position = offset;
        position < log.getEntryCount() && entries.size() < SIGNED_PAGE_ENTRY_COUNT;
        position++) {
      entries.add(log.readEntry((int) position).getEncoded());
    }
    return entries;
  }

  private static RosterLog readRoster(Request request) throws IOException {
    try {
      Optional<RosterFile> roster =
          request.findContentLength().orElse(0L) > MAX_ROSTER_BYTES
              ? Optional.empty()
              : RosterFiles.spoolStream(request.exchange().getRequestBody(), MAX_ROSTER_BYTES);
      return roster.orElseThrow(
          () ->
              new HttpException(
                  Status.CONTENT_TOO_LARGE,
                  "the roster exceeds the limit of " + MAX_ROSTER_BYTES + " bytes"));
    } catch (MalformedDataException e) {
      throw HttpException.createBadRequest(
          "the request body is not a valid roster: " + e.getMessage());
    }
  }

  private static void writeRoster(DeviceAccess device, int version, JsonGenerator json)
      throws IOException {
    json.writeNumberField("version", version);
    json.writeBooleanField(
        "current", device.query(services -> !services.membership().isRecovering()));
    long retentionSeconds =
        device.query(services -> services.membership().getSettings().retentionSeconds());
    json.writeObjectField("retention_s", retentionSeconds == 0 ? null : retentionSeconds);
    json.writeArrayFieldStart("devices");
    int memberCount = device.query(services -> services.membership().listMembers().size());
    for (int offset = 0; offset < memberCount; offset += PAGE_ENTRY_COUNT) {
      for (JsonNode entry : readPage(device, offset)) {
        json.writeTree(entry);
      }
    }
    json.writeEndArray();
  }

  private static JsonNode readPage(DeviceAccess device, int offset) {
    return device.query(
        services -> {
          Roster roster = services.membership().getRoster();
          List<Member> members = roster.getMembers();
          int end = Math.min(members.size(), offset + PAGE_ENTRY_COUNT);
          List<Member> page = members.subList(Math.min(offset, end), end);
          return RosterJson.encodeEntries(roster, page).path("devices");
        });
  }
}
