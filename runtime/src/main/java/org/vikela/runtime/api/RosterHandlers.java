package org.vikela.runtime.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterFile;
import org.vikela.core.identity.RosterLog;
import org.vikela.core.kernel.RequestRejectedException;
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
    long afterVersion = request.parseQuery().findInteger("after", 0).orElse(0L);
    request.exchange().heap().reserveBytes(PAGE_HEAP_BYTES);
    ObjectNode page = Json.createObject();
    ArrayNode entries = page.putArray("entries");
    request
        .getDevice()
        .query(services -> readEntries(services.membership().getRoster().getLog(), afterVersion))
        .forEach(entries::add);
    return Response.fromJson(Status.OK, page);
  }

  static Response importRoster(Request request) throws IOException {
    RosterLog roster = readRoster(request);
    DeviceAccess device = request.getDevice();
    try {
      requireSameEntries(device, roster);
    } catch (RequestRejectedException e) {
      if (e.getReason() != RequestRejectedException.Reason.CONFLICT) {
        throw e;
      }
      String outcome = describeRevocations(device, importForkedRevocations(device, roster));
      throw new RequestRejectedException(e.getReason(), outcome + ", because " + e.getMessage());
    }
    boolean complete = false;
    while (!complete) {
      complete =
          device.call(services -> services.membership().importEntries(roster, PAGE_ENTRY_COUNT));
    }
    int version = device.query(services -> services.membership().getVersion());
    return Response.fromJson(Status.OK, Json.createObject().put("version", version));
  }

  /** A fork's revocation does not cover a replacement handset that only the device knows. */
  private static String describeRevocations(DeviceAccess device, List<String> deviceIds) {
    List<String> revokedIds = new ArrayList<>();
    List<String> enrolledIds = new ArrayList<>();
    for (String id : new LinkedHashSet<>(deviceIds)) {
      boolean enrolled =
          device.query(
              services -> {
                Member member = services.membership().findMember(id);
                return member != null && !member.revoked();
              });
      (enrolled ? enrolledIds : revokedIds).add(id);
    }
    String outcome =
        revokedIds.isEmpty()
            ? "nothing was imported"
            : "nothing was imported but the revocation of " + String.join(", ", revokedIds);
    return enrolledIds.isEmpty()
        ? outcome
        : outcome
            + ", and the current handset of "
            + String.join(", ", enrolledIds)
            + " is still enrolled";
  }

  private static void requireSameEntries(DeviceAccess device, RosterLog roster) {
    for (int version = 1; version <= roster.getVersion(); version += PAGE_ENTRY_COUNT) {
      int firstVersion = version;
      device.query(
          services -> {
            services.membership().requireSameEntries(roster, firstVersion, PAGE_ENTRY_COUNT);
            return true;
          });
    }
  }

  /**
   * Returns the revoked device ids. A revocation whose version the device lacks is skipped, since
   * peers would store it as an entry of the device's branch.
   */
  private static List<String> importForkedRevocations(DeviceAccess device, RosterLog fork) {
    List<String> deviceIds = new ArrayList<>();
    for (int version = 1; version <= fork.getVersion(); version++) {
      RosterEntry entry = fork.getEntry(version);
      if (entry.getMember().revoked()
          && device.call(services -> services.membership().importForkedRevocation(entry))) {
        deviceIds.add(entry.getMember().enrolment().deviceId());
      }
    }
    return deviceIds;
  }

  private static List<byte[]> readEntries(RosterLog log, long afterVersion) {
    List<byte[]> entries = new ArrayList<>();
    for (long version = afterVersion;
        version < log.getVersion() && entries.size() < SIGNED_PAGE_ENTRY_COUNT;
        version++) {
      entries.add(log.getEntry((int) version + 1).getEncoded());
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
    int writtenCount = 0;
    JsonNode page;
    do {
      page = readPage(device, writtenCount);
      for (JsonNode entry : page) {
        json.writeTree(entry);
      }
      writtenCount += page.size();
    } while (page.size() == PAGE_ENTRY_COUNT);
    json.writeEndArray();
  }

  private static JsonNode readPage(DeviceAccess device, int firstIndex) {
    return device.query(
        services -> {
          Roster roster = services.membership().getRoster();
          List<Member> members = roster.getMembers();
          int endIndex = Math.min(members.size(), firstIndex + PAGE_ENTRY_COUNT);
          List<Member> page =
              new ArrayList<>(members.subList(Math.min(firstIndex, endIndex), endIndex));
          if (page.size() < PAGE_ENTRY_COUNT) {
            services.membership().listDetachedMembers().stream()
                .skip(Math.max(0, firstIndex - members.size()))
                .limit(PAGE_ENTRY_COUNT - page.size())
                .forEach(page::add);
          }
          return RosterJson.encodeEntries(roster, page).path("devices");
        });
  }
}
