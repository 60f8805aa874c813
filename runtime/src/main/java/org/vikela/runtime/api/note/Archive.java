package org.vikela.runtime.api.note;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.QueueStatistics;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;
import org.vikela.runtime.odk.AnswerReader;

/**
 * Streams a zip of the inbox and the outbox: for each a table, its JSON, and every note's files.
 */
final class Archive {
  static final String PATH = "/v1/archive";

  /**
   * A zip's directory is on the heap until its end, so a longer log gets an inner zip for each such
   * part.
   */
  private static final int NOTES_PER_ZIP = 10_000;

  private static final int OUTPUT_BUFFER_BYTES = 128 << 10;
  private static final int DEFLATER_BUFFER_BYTES = 8 << 10;

  private static final String COMMON_FIELDS =
      "author,retracts,retracted_by,form_withdrawal/publisher,form_withdrawal/reason,corrects,corrected_by";
  private static final String INBOX_FIELDS =
      "index,kind,received_at,sent_at,priority,sender,sender_name,sender_village,destination,"
          + "message_id,in_reply_to,read,answered,forwarded,accepted_as,"
          + COMMON_FIELDS
          + ",disputed_by,rejected,missing_correction,origin/sender_name,origin_warning,repeat_of,disputed_correction";

  private static final String OUTBOX_FIELDS =
      "index,state,saved_at,priority,destination,destination_name,message_id,in_reply_to,"
          + COMMON_FIELDS;

  /** Returns the notes among the {@code count} indexes after {@code afterIndex}. */
  private interface BatchReader {
    Stream<ArchivedNote> readBatch(Messages messages, long afterIndex, int count);
  }

  private final DeviceAccess device;
  private final String name;
  private final long lastIndex;
  private final BatchReader reader;
  private final AnswerReader answers;

  private Archive(DeviceAccess device, String name, long lastIndex, BatchReader reader) {
    this.device = device;
    this.name = name;
    this.lastIndex = lastIndex;
    this.reader = reader;
    answers = new AnswerReader(device);
  }

  static Response exportArchive(Request request) throws IOException {
    request.exchange().heap().reserveBytes(3L * LogListing.MAX_BATCH_BYTES + Attachment.MAX_BYTES);
    DeviceAccess device = request.getDevice();
    QueueStatistics counts = device.query(services -> services.messages().getStatistics());
    Archive inbox =
        new Archive(
            device,
            "inbox",
            counts.inboxCount(),
            (messages, afterIndex, count) ->
                messages.readInbox(afterIndex, count).stream()
                    .filter(entry -> entry.kind() != InboxEntry.Kind.DELETED)
                    .map(entry -> ArchivedNote.fromInbox(entry, messages, request)));
    Archive outbox =
        new Archive(
            device,
            "outbox",
            counts.outboxCount(),
            (messages, afterIndex, count) ->
                messages.listOutbox(afterIndex, count).stream()
                    .map(entry -> ArchivedNote.fromOutbox(entry, messages, request)));
    NoteTexts texts = new NoteTexts(device);
    Response.Body body =
        output -> {
          // After a failure the zip gets no directory, so that it cannot pass for a whole one.
          ZipOutputStream zip = openZip(output);
          inbox.writeLog(zip, INBOX_FIELDS, texts);
          outbox.writeLog(zip, OUTBOX_FIELDS, texts);
          zip.close();
        };
    return new Response(Status.OK, Response.UNKNOWN_LENGTH, body)
        .setHeader("Content-Type", "application/zip")
        .setHeader("Content-Disposition", "attachment; filename=\"vikela-notes.zip\"");
  }

  private void writeLog(ZipOutputStream zip, String fields, NoteTexts texts) throws IOException {
    try (ArchiveTable table =
        new ArchiveTable(openEntry(zip, name + ".csv"), List.of(fields.split(",")), texts)) {
      visitNotes(0, lastIndex, note -> table.formatNote(addFormWithdrawal(note)), table::writeRow);
    }
    try (JsonGenerator json = Json.MAPPER.createGenerator(openEntry(zip, name + ".json"))) {
      json.useDefaultPrettyPrinter().writeStartArray();
      visitNotes(0, lastIndex, note -> addFormWithdrawal(note).json(), json::writeTree);
    }
    if (lastIndex <= NOTES_PER_ZIP) {
      visitNotes(0, lastIndex, note -> note, note -> writeFiles(zip, note));
      return;
    }
    zip.closeEntry();
    // The parts are compressed already.
    zip.setLevel(Deflater.NO_COMPRESSION);
    for (long afterIndex = 0; afterIndex < lastIndex; afterIndex += NOTES_PER_ZIP) {
      long endIndex = Math.min(lastIndex, afterIndex + NOTES_PER_ZIP);
      try (ZipOutputStream part =
          openZip(openEntry(zip, name + "-" + (afterIndex + 1) + "-" + endIndex + ".zip"))) {
        visitNotes(afterIndex, endIndex, note -> note, note -> writeFiles(part, note));
      }
    }
    zip.closeEntry();
    zip.setLevel(Deflater.BEST_SPEED);
  }

  private void writeFiles(ZipOutputStream zip, ArchivedNote note) throws IOException {
    String directory = name + "/" + note.json().path("index") + "/";
    NoteContent content = note.content();
    if (content != null) {
      openEntry(zip, directory + "body." + NoteTexts.chooseExtension(content))
          .write(content.body());
    }
    for (AttachmentList.Item item : note.attachments().items()) {
      Optional<Attachment> attachment =
          device.query(
              services ->
                  Optional.ofNullable(
                      services.messages().getAttachments().readAttachment(item.id())));
      if (attachment.isPresent()) {
        openEntry(zip, directory + ArchivedNote.getFileName(item))
            .write(attachment.get().getContent());
      }
    }
  }

  /** Another thread reads and formats the next batch while {@code writer} compresses this one. */
  private <T> void visitNotes(
      long afterIndex, long endIndex, Function<ArchivedNote, T> formatter, IOConsumer<T> writer)
      throws IOException {
    ExecutorService executor =
        Executors.newSingleThreadExecutor(new DaemonThreads("archive-reader"));
    try {
      RowBatch<T> batch = new RowBatch<>(List.of(), afterIndex);
      while (!batch.rows().isEmpty() || batch.nextPosition() < endIndex) {
        long position = batch.nextPosition();
        CompletableFuture<RowBatch<T>> next =
            CompletableFuture.supplyAsync(() -> readBatch(position, endIndex, formatter), executor);
        for (T row : batch.rows()) {
          writer.accept(row);
        }
        batch = next.join();
      }
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      executor.shutdown();
    }
  }

  private <T> RowBatch<T> readBatch(
      long afterIndex, long endIndex, Function<ArchivedNote, T> formatter) {
    RowBatch<ArchivedNote> batch =
        device.query(
            services ->
                RowBatch.readRows(
                    afterIndex,
                    endIndex,
                    Long.MAX_VALUE,
                    index ->
                        reader
                            .readBatch(services.messages(), index, 1)
                            .collect(Collectors.toList()),
                    ArchivedNote::json));
    return new RowBatch<>(
        batch.rows().stream().map(formatter).collect(Collectors.toList()), batch.nextPosition());
  }

  private ArchivedNote addFormWithdrawal(ArchivedNote note) {
    AnswerHandlers.putFormWithdrawal(note.json(), note.content(), answers);
    return note;
  }

  private static ZipOutputStream openZip(OutputStream output) {
    ZipOutputStream zip =
        new ZipOutputStream(
            new BufferedOutputStream(CloseShieldOutputStream.wrap(output), OUTPUT_BUFFER_BYTES)) {
          {
            // The default of 512 bytes costs a native call each.
            buf = new byte[DEFLATER_BUFFER_BYTES];
          }
        };
    zip.setLevel(Deflater.BEST_SPEED);
    return zip;
  }

  private static OutputStream openEntry(ZipOutputStream zip, String path) throws IOException {
    zip.putNextEntry(new ZipEntry(path));
    return CloseShieldOutputStream.wrap(zip);
  }
}
