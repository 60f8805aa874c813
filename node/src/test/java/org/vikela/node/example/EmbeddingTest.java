package org.vikela.node.example;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterFile;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;

class EmbeddingTest {
  @Test
  void deliversANoteBetweenTwoEmbeddedDevices() {
    PrivateKeys workerKeys = generateKeys();
    PrivateKeys clinicKeys = generateKeys();
    ProgramAuthority authority = new ProgramAuthority(generateKeys());
    authority.enroll(new Enrolment("amina", "Amina", "Kisian", false), workerKeys.getPublicKeys());
    authority.enroll(new Enrolment("clinic", "Clinic", "Maseno", true), clinicKeys.getPublicKeys());
    Roster roster = RosterFile.decode(authority.encodeRoster());
    EmbeddedHandset worker =
        new EmbeddedHandset(
            new Identity(roster, 0, workerKeys), new MemoryStore(), new MemoryCounter());
    EmbeddedHandset clinic =
        new EmbeddedHandset(
            new Identity(roster, 1, clinicKeys), new MemoryStore(), new MemoryCounter());

    NoteRequest note = NoteRequest.of("clinic", "Fever".getBytes(UTF_8), Priority.URGENT);
    long messageId = worker.callDevice(services -> services.messages().send(note)).messageId();
    worker.meetPeer(clinic, Micros.MINUTE);

    List<InboxEntry> inbox = clinic.callDevice(services -> services.messages().readInbox(0, 10));
    OutboxEntry sent =
        worker.callDevice(services -> services.messages().findOutboxEntry(messageId));
    assertThat(inbox).map(entry -> entry.message().content().body()).containsExactly(note.body());
    assertThat(sent.state()).isEqualTo(OutboxState.DELIVERED);
  }

  private static PrivateKeys generateKeys() {
    byte[] seed = new byte[PrivateKeys.SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    return new PrivateKeys(seed);
  }
}
