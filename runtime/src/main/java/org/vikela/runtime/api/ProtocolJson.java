package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.vikela.core.identity.Membership;
import org.vikela.core.session.ProtocolError;
import org.vikela.core.session.ProtocolErrorLog;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.http.Json;

/** The part of the status that describes the roster's state and the links that failed. */
final class ProtocolJson {
  private ProtocolJson() {}

  static void putStatus(ObjectNode status, Membership membership, ProtocolErrorLog errorLog) {
    status.put("roster_current", !membership.isRecovering());
    status.put("roster_digest", RosterJson.formatDigest(membership.getRoster()));
    status.put("roster_index", membership.getSelf().index());
    status.set("roster_conflicts", RosterJson.encodeConflicts(membership.getRoster()));
    ObjectNode counts = status.putObject("protocol_errors");
    for (ProtocolError error : ProtocolError.values()) {
      counts.put(Json.formatEnum(error), errorLog.getCount(error));
    }
    String lastMessage = errorLog.findLastMessage();
    if (lastMessage != null) {
      status.put("last_protocol_error", lastMessage);
    }
  }
}
