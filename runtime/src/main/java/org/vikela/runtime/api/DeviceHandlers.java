package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.vikela.core.DeviceStatus;
import org.vikela.core.Services;
import org.vikela.core.discovery.ListeningStatus;
import org.vikela.core.file.model.LibraryStatus;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.QueueStatistics;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** The device's status. */
final class DeviceHandlers {

  private DeviceHandlers() {}

  static Response getStatus(Request request) {
    return Response.fromJson(Status.OK, request.getDevice().query(DeviceHandlers::encodeStatus));
  }

  static ObjectNode encodeStatus(Services services) {
    DeviceStatus status = services.status();
    Membership membership = services.membership();
    Member self = membership.getSelf();
    ObjectNode json =
        RosterJson.encodeMember(self)
            .put("revoked", membership.isWithdrawn())
            .put("notes_locked", services.messages().getLock().isLocked())
            .put("program_id", membership.getProgramId())
            .put("headquarters", services.fleet().getHeadquarters().enrolment().deviceId())
            .put("incarnation", status.getIncarnation())
            .put("epoch", status.getEpoch())
            .put("clone_detected", status.isCloneDetected())
            .put("roster_version", membership.getVersion());
    ProtocolJson.putStatus(json, membership, status.getErrorLog());
    Reading reading = status.getReading();
    json.putObject("battery")
        .put(
            "limited", !status.getSettings().radio().budget().equals(RadioProfile.Budget.UNLIMITED))
        .put("state", Json.formatEnum(status.getBatteryState()))
        .put("remaining_j", reading.remainingJoules())
        .put("budget_j", status.getSettings().radio().budget().joules())
        .put("until_charge_s", reading.microsUntilCharge() / Micros.SECOND);
    putStorage(json.putObject("storage"), status, services.files().getStatus());
    json.set("damage", DamageHandlers.encodeTotals(status.getDamageLog()));
    putQueues(json.putObject("queues"), services.messages().getStatistics());
    json.set("uplink", UplinkHandlers.encodeStatus(services.uplinks().getStatus()));
    GatewayJson.putStatuses(json.putArray("modems"), status.listGateways());
    putContacts(json, status);
    return json;
  }

  private static void putStorage(ObjectNode json, DeviceStatus status, LibraryStatus library) {
    json.put("free_bytes", status.getFreeBytes())
        .put("commit_count", status.getCommitCount())
        .put("cache_bytes", library.cacheBytes())
        .put("cache_used_bytes", library.usedBytes())
        .put("file_scale", status.getSettings().fileScale().getRatio())
        .put("title_count", library.titleCount())
        .put("complete_count", library.completeCount())
        .put("custody_count", library.custodyCount())
        .put("open_request_count", library.openRequestCount());
  }

  private static void putQueues(ObjectNode json, QueueStatistics queues) {
    json.put("outbox_count", queues.outboxCount())
        .put("pending_count", queues.pendingCount())
        .put("inbox_count", queues.inboxCount())
        .put("held_back_count", queues.heldBackCount())
        .put("relayed_count", queues.relayedCount())
        .put("urgent_count", queues.urgentCount())
        .put("receipt_count", queues.receiptCount())
        .put("stored_bytes", queues.storedBytes());
  }

  private static void putContacts(ObjectNode json, DeviceStatus status) {
    ListeningStatus listening = status.getListening();
    json.putObject("radio")
        .put("listening_policy", listening.policy())
        .put(
            "advert_interval_s", (double) listening.mode().advert().getMeanMicros() / Micros.SECOND)
        .put("scan_mode", Json.formatEnum(listening.mode().scan()))
        .put("listening_w", listening.listeningWatts())
        .put("link_count", status.getLinkCount());
    ArrayNode neighbors = json.putArray("neighbors");
    status.listNeighbors().forEach(neighbor -> neighbors.add(RosterJson.encodeMember(neighbor)));
    ArrayNode contacts = json.putArray("predicted_contacts");
    for (ListeningStatus.LikelyContact contact : listening.likelyContacts()) {
      contacts.add(
          RosterJson.encodeMember(contact.member())
              .put("probability", contact.probability())
              .put("expected_in_s", contact.microsUntilExpected() / Micros.SECOND));
    }
    listening.hourlyContacts().forEach(json.putArray("hourly_contacts")::add);
  }
}
