package org.vikela.core;

import java.util.Objects;
import org.vikela.core.advice.Advisor;
import org.vikela.core.app.Drafts;
import org.vikela.core.app.FormArchive;
import org.vikela.core.app.PinStore;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.fleet.Fleet;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.LaptopBackups;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Channel;
import org.vikela.core.session.CommitBackoff;
import org.vikela.core.session.Sessions;
import org.vikela.core.uplink.Uplinks;
import org.vikela.core.witness.Witnesses;

/** The parts of a running device, which it loads and discards together. */
record Features(
    Kernel kernel,
    Membership membership,
    Sessions sessions,
    Uplinks uplinks,
    Witnesses witnesses,
    Discovery discovery,
    Routing routing,
    Advisor advisor,
    Messages messages,
    FileLibrary files,
    Fleet fleet,
    Drafts drafts,
    FormArchive forms) {
  /** Loads every feature's state from the store. */
  static Features load(
      Kernel kernel, Identity identity, PolicySet policies, CommitBackoff commitBackoff) {
    Membership membership = new Membership(identity, kernel);
    if (kernel.isFencedAtBoot()) {
      membership.startRecovery();
    }
    for (long messageId : kernel.getLostNoteIds()) {
      kernel
          .getTransaction()
          .getLostRows()
          .reportItem(DamagedItem.Kind.OUTBOX_NOTE, MessageIds.format(messageId), false);
    }
    Discovery discovery = new Discovery(kernel, membership, policies.listening().apply(kernel));
    Sessions sessions = new Sessions(kernel, membership, discovery, commitBackoff);
    Uplinks uplinks = new Uplinks(kernel, membership, sessions, discovery);
    Witnesses witnesses = new Witnesses(kernel, identity.keys());
    sessions.register(Channel.WITNESS, witnesses);
    Routing routing = new Routing(kernel, membership, sessions, uplinks, policies.routing());
    Advisor advisor = new Advisor(kernel.getClock(), membership, routing, uplinks);
    Drafts drafts = new Drafts(kernel.getTransaction());
    FormArchive forms = new FormArchive(kernel.getTransaction());
    Messages messages =
        new Messages(
            kernel,
            membership,
            sessions,
            uplinks,
            discovery,
            routing,
            advisor,
            forms,
            messageId -> drafts.hasReply(MessageIds.format(messageId)));
    FileLibrary files =
        new FileLibrary(kernel, membership, sessions, discovery, forms, policies.caching());
    Fleet fleet = new Fleet(kernel, membership, sessions, discovery, messages, files);

    if (kernel.getSettings().radio().wifi() != null) {
      sessions.setPolicy(policies.crowd().createPolicy(kernel, sessions, discovery, files));
    }
    messages
        .getInbox()
        .addDeletionListener(
            entry ->
                drafts.deleteReplies(MessageIds.format(Objects.requireNonNull(entry.messageId()))));
    return new Features(
        kernel,
        membership,
        sessions,
        uplinks,
        witnesses,
        discovery,
        routing,
        advisor,
        messages,
        files,
        fleet,
        drafts,
        forms);
  }

  Services createServices() {
    return new Services(
        messages,
        files,
        fleet,
        routing.getTrips(),
        advisor,
        uplinks,
        membership,
        new LaptopBackups(kernel, membership.getRoster()),
        drafts,
        forms,
        new PinStore(kernel, membership),
        new DeviceStatus(this));
  }
}
