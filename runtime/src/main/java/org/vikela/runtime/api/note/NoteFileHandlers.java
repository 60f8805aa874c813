package org.vikela.runtime.api.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.vikela.core.FlashShortage;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.NoteExporter;
import org.vikela.core.message.NoteImporter;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteFileReport;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;
import org.vikela.runtime.http.Streams;

/**
 * Streams note files, with one device call for each block. A file is an 8-byte magic number, then
 * each block after its 4-byte length.
 */
final class NoteFileHandlers {
  private static final byte[] MAGIC = "VIKNOTE1".getBytes(UTF_8);

  /** A block is on the heap encrypted, decrypted, decoded and in a commit. */
  private static final int HEAP_BYTES = 4 * NoteImporter.MAX_BLOCK_BYTES;

  /** Attempts are a second apart, and the last is late enough to evict a copy in custody. */
  private static final long MAX_BLOCK_ATTEMPTS =
      FlashShortage.CUSTODY_EVICTION_DELAY_MICROS / Micros.SECOND + 2;

  private NoteFileHandlers() {}

  static Response exportNote(Request request) {
    long messageId = MessageHandlers.parseMessageId(request);
    NoteExporter.Export export =
        request
            .getDevice()
            .call(services -> services.messages().getExporter().exportNote(messageId));
    return Response.fromJson(
        Status.OK,
        Json.createObject()
            .put("name", formatFileName(messageId))
            .put("note_count", export.getNoteCount())
            .put("attachments_complete", export.areAttachmentsComplete())
            .put("content_path", request.appendKey(getContentPath(request))));
  }

  static boolean mayReadContent(Request request) {
    return request.mayReadPath(getContentPath(request));
  }

  static Response getContent(Request request) throws IOException {
    long messageId = MessageHandlers.parseMessageId(request);
    request.exchange().heap().reserveBytes(HEAP_BYTES);
    DeviceAccess device = request.getDevice();
    NoteExporter.Export export =
        device.call(services -> services.messages().getExporter().openExport(messageId));
    return new Response(
            Status.OK,
            Response.UNKNOWN_LENGTH,
            output -> writeFile(device, export, new DataOutputStream(output)))
        .setHeader("Content-Type", "application/octet-stream")
        .setHeader(
            "Content-Disposition", "attachment; filename*=UTF-8''" + formatFileName(messageId));
  }

  static Response importFile(Request request) throws IOException {
    request.exchange().heap().reserveBytes(HEAP_BYTES);
    DataInputStream input = new DataInputStream(request.exchange().getRequestBody());
    if (!Arrays.equals(Streams.readBytes(input, MAGIC.length), MAGIC)) {
      throw HttpException.createBadRequest(
          "the file is not a Vikela note file, or its first bytes are damaged");
    }
    return Response.fromJson(Status.OK, encodeReport(importBlocks(request.getDevice(), input)));
  }

  private static void writeFile(
      DeviceAccess device, NoteExporter.Export export, DataOutputStream output) throws IOException {
    output.write(MAGIC);
    for (int index = 0; index < export.getBlockCount(); index++) {
      int blockIndex = index;
      byte[] block =
          device.call(services -> services.messages().getExporter().readBlock(export, blockIndex));
      output.writeInt(block.length);
      output.write(block);
    }
  }

  private static NoteFileReport importBlocks(DeviceAccess device, DataInputStream input)
      throws IOException {
    NoteImporter.Progress progress = NoteImporter.Progress.START;
    try {
      while (progress.findReport() == null) {
        int length = input.readInt();
        if (length < 0 || length > NoteImporter.MAX_BLOCK_BYTES) {
          throw createDamageError("a block has length " + length, progress);
        }
        byte[] block = new byte[length];
        input.readFully(block);
        progress = importBlock(device, progress, block);
      }
      return Objects.requireNonNull(progress.findReport());
    } catch (EOFException e) {
      throw createDamageError("it is truncated", progress);
    } catch (RequestRejectedException e) {
      throw e.getReason() == RequestRejectedException.Reason.INVALID
          ? createDamageError(String.valueOf(e.getMessage()), progress)
          : e;
    }
  }

  /** Repeats a block that is refused for lack of space, as the sender in a session would. */
  static NoteImporter.Progress importBlock(
      DeviceAccess device, NoteImporter.Progress progress, byte[] block) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return device.call(
            services -> services.messages().getImporter().importBlock(progress, block));
      } catch (RequestRejectedException e) {
        if (e.getReason() != RequestRejectedException.Reason.NO_SPACE
            || attemptCount == MAX_BLOCK_ATTEMPTS) {
          throw e;
        }
      }
      try {
        TimeUnit.SECONDS.sleep(1);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("the import was interrupted while it waited for free space", e);
      }
    }
  }

  private static HttpException createDamageError(String cause, NoteImporter.Progress progress) {
    int importedCount = progress.countImportedNotes();
    return HttpException.createBadRequest(
        "the note file is damaged ("
            + cause
            + "); copy or export it again"
            + (importedCount == 0
                ? ""
                : ". Intact notes imported before the damage: " + importedCount));
  }

  private static ObjectNode encodeReport(NoteFileReport report) {
    List<NoteFileReport.Outcome> outcomes = report.outcomes();
    return Json.createObject()
        .put("message_id", MessageIds.format(report.messageId()))
        .put("outcome", Json.formatEnum(report.outcome()))
        .put("sender", report.sender().enrolment().deviceId())
        .put("sender_name", report.sender().enrolment().name())
        .put("imported_count", Collections.frequency(outcomes, NoteFileReport.Outcome.IMPORTED))
        .put("attachments_refused", report.attachmentsRefused());
  }

  private static String getContentPath(Request request) {
    return "/v1/messages/" + request.getPathParameter("message_id") + "/export/content";
  }

  private static String formatFileName(long messageId) {
    return "vikela-" + MessageIds.format(messageId) + ".vknote";
  }
}
