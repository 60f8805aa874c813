package org.vikela.runtime.api.library;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.RequestState;
import org.vikela.runtime.content.FileType;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;

/** Encodes titles for one request, with the user's marks as of its construction. */
final class FileJson {
  private final Request request;
  private final Set<FileId> seenIds;
  private final Set<FileId> pendingRemovals;

  FileJson(Request request) {
    this.request = request;
    seenIds = request.getDevice().query(services -> services.files().getSeenTitles().readIds());
    pendingRemovals = request.getDevice().query(services -> services.files().listPendingRemovals());
  }

  static String getContentPath(String sha256) {
    return "/v1/files/" + sha256 + "/content";
  }

  /** Until a file is whole, the state of the app's request says more than the file's own. */
  static String summarizeState(FileInfo file) {
    if (file.unconfirmed() && file.state().isWhole()) {
      return "unconfirmed";
    }
    return switch (file.state().isWhole() ? RequestState.COMPLETE : file.requestState()) {
      case OPEN -> "requested";
      case EXPIRED, UNDELIVERABLE -> Json.formatEnum(file.requestState());
      case NONE, COMPLETE, CANCELLED, REPLACED -> Json.formatEnum(file.state());
    };
  }

  boolean isNew(FileInfo file) {
    return file.state().isLive() && file.state() != FileState.SAVED && !seenIds.contains(file.id());
  }

  ObjectNode encodeFile(FileInfo file) {
    String sha256 = file.id().toHex();
    ObjectNode json =
        Json.createObject()
            .put("sha256", sha256)
            .put("state", summarizeState(file))
            .put("file_state", Json.formatEnum(file.state()))
            .put("request_state", Json.formatEnum(file.requestState()))
            .put("received_bytes", file.receivedBytes())
            .put("custody", file.custody())
            .put("kept", file.kept())
            .put("outdated", file.state() == FileState.OUTDATED)
            .put("unconfirmed", file.unconfirmed())
            .put("new", isNew(file))
            .put("removal_pending", pendingRemovals.contains(file.id()));
    Optional.ofNullable(file.obstacle())
        .ifPresent(obstacle -> json.put("obstacle", Json.formatEnum(obstacle)));
    FileInfo.Listing listing = file.listing();
    if (listing != null) {
      putListing(json, listing);
      json.put("progress", (double) file.receivedBytes() / listing.sizeBytes());
    }
    if (file.state().isWhole()) {
      json.put("content_path", request.appendKey(getContentPath(sha256)));
    }
    return json;
  }

  private static void putListing(ObjectNode json, FileInfo.Listing listing) {
    json.put("name", listing.name())
        .put("publisher", listing.publisher())
        .put("size_bytes", listing.sizeBytes())
        .put("course", listing.course())
        .put("language", listing.language())
        .put("assigned", listing.assigned())
        .put("scope", listing.scope().name().toLowerCase(Locale.ROOT));
    if (!listing.contentKey().isEmpty()) {
      json.put("content_key", listing.contentKey());
    }
    AudienceJson.putAudience(json, listing.assignedTo());
    FileType.findByName(listing.name())
        .ifPresent(type -> json.put("content_type", type.getMediaType()));
    Optional.ofNullable(listing.replacedBy())
        .ifPresent(next -> json.put("replaced_by", next.toHex()));
    listing
        .concurrentIds()
        .forEach(other -> json.withArrayProperty("conflicts_with").add(other.toHex()));
    if (listing.publishedLast()) {
      json.put("published_last", true);
    }
    FileInfo.Withdrawal withdrawal = listing.withdrawal();
    if (withdrawal != null) {
      json.putObject("withdrawal")
          .put("publisher", withdrawal.publisher())
          .put("reason", withdrawal.reason());
      if (withdrawal.laterVersionOnly()) {
        json.withObjectProperty("withdrawal").put("later_version_only", true);
      }
    }
  }
}
