package org.vikela.node.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Store;
import org.vikela.node.example.EmbeddedHandset;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.FileKeyStorage;
import org.vikela.runtime.store.SqliteStore;
import org.vikela.runtime.store.port.KeyStorage;

/**
 * Runs a clinic for many days, and prints CSV rows of day, inbox entries and bytes of its database.
 * Arguments: a new directory, days, notes a day, retention days, and the destination: {@code
 * clinic}, or {@code ward} for a facility of two.
 *
 * <p>A note is a 2 kB ODK submission. One in ten is urgent and one in fifty has a photo. The clinic
 * reads all but the last day's, and answers one in four. {@code vikela node} can then run on {@code
 * devices/clinic}, with its keys in {@code keys}.
 */
public final class ClinicBenchmark {
  private static final int QUESTION_COUNT = 50;
  private static final int PHOTO_BYTES = 30_000;
  private static final long MEETING_MICROS = 20 * Micros.MINUTE;

  private final Random random = new Random(1);
  private final Path directory;
  private final String destination;

  private ClinicBenchmark(Path directory, String destination) {
    this.directory = directory;
    this.destination = destination;
  }

  public static void main(String[] arguments) throws IOException {
    ClinicBenchmark benchmark = new ClinicBenchmark(Path.of(arguments[0]), arguments[4]);
    Roster roster = benchmark.createProgram(Integer.parseInt(arguments[3]));
    benchmark.runDays(roster, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
  }

  private Roster createProgram(int retentionDays) throws IOException {
    ProgramDirectory.createProgram(
        directory,
        Stream.of("amina", "clinic", "nurse")
            .map(id -> new Enrolment(id, id, "Maseno", false))
            .toList());
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      return program.changeRoster(
          authority -> {
            authority.createFacility(
                new Enrolment("ward", "ward", "Maseno", false), List.of("clinic", "nurse"));
            authority.setSettings(new ProgramSettings(TimeUnit.DAYS.toSeconds(retentionDays)));
            return authority.getRoster();
          });
    }
  }

  private void runDays(Roster roster, int dayCount, int notesPerDay) throws IOException {
    try (SqliteStore store =
        getDataDirectory("clinic")
            .openStore(JdbcConnection.PORTS, getKeys(), roster.getProgramKeys())) {
      EmbeddedHandset clinic = startHandset("clinic", store, roster);
      EmbeddedHandset amina = startHandset("amina", new MemoryStore(), roster);
      EmbeddedHandset nurse = startHandset("nurse", new MemoryStore(), roster);
      for (int day = 1; day <= dayCount; day++) {
        clinic.callDevice(services -> readNotes(services.messages()));
        amina.callDevice(
            services ->
                Stream.generate(this::createNote)
                    .limit(notesPerDay)
                    .map(services.messages()::send)
                    .toList());
        amina.meetPeer(clinic, Micros.DAY - MEETING_MICROS);
        clinic.meetPeer(nurse, MEETING_MICROS);
        if (day % 30 == 0 || day == dayCount) {
          System.out.printf(
              Locale.ROOT,
              "%d,%d,%d%n",
              day,
              clinic.callDevice(services -> services.messages().getStatistics()).inboxCount(),
              Files.size(getDataDirectory("clinic").getStoreDirectory().resolve("store.db")));
        }
      }
    }
  }

  private boolean readNotes(Messages messages) {
    InboxFilter unread = new InboxFilter(true, null, null, null, null, null, null);
    for (long beforeIndex = Long.MAX_VALUE; beforeIndex > 0; ) {
      InboxFilter.Batch batch =
          messages.getInbox().searchEntries(unread, beforeIndex, Integer.MAX_VALUE);
      for (InboxEntry entry : batch.entries()) {
        messages.getInbox().markEntry(entry.index(), new InboxMarks.Update(true, null, null, null));
        if (entry.index() % 4 == 0) {
          messages.send(
              createRequest("amina", "Seen. ".repeat(30), "")
                  .withReferences(entry.messageId(), null));
        }
      }
      beforeIndex = batch.nextBeforeIndex();
    }
    return true;
  }

  private NoteRequest createNote() {
    StringBuilder form = new StringBuilder("<data id=\"referral\">");
    for (int number = 0; number < QUESTION_COUNT; number++) {
      form.append(
          "<question_"
              + number
              + ">Koné"
              + random.nextInt(100_000_000)
              + "</question_"
              + number
              + ">");
    }
    NoteRequest request = createRequest(destination, form + "</data>", "text/xml");
    if (random.nextInt(50) > 0) {
      return request;
    }
    byte[] photo = new byte[PHOTO_BYTES];
    random.nextBytes(photo);
    return request.withAttachments(List.of(Attachment.of("photo.jpg", "image/jpeg", photo)));
  }

  private NoteRequest createRequest(String recipient, String text, String contentType) {
    return new NoteRequest(
        recipient,
        text.getBytes(UTF_8),
        random.nextInt(10) == 0 ? Priority.URGENT : Priority.ROUTINE,
        3 * Micros.DAY,
        contentType,
        new UUID(random.nextLong(), random.nextLong()).toString());
  }

  private EmbeddedHandset startHandset(String deviceId, Store store, Roster roster)
      throws IOException {
    EmbeddedHandset handset =
        new EmbeddedHandset(
            getDataDirectory(deviceId).readIdentity(getKeys()), store, new MemoryCounter());
    handset.callDevice(
        services -> {
          services.membership().importRoster(roster.getLog());
          return true;
        });
    return handset;
  }

  private DataDirectory getDataDirectory(String deviceId) {
    return new DataDirectory(directory.resolve("devices").resolve(deviceId));
  }

  private KeyStorage getKeys() {
    return new FileKeyStorage(directory.resolve("keys"));
  }
}
