package org.vikela.runtime.api.library;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.runtime.api.common.LongPoll;
import org.vikela.runtime.content.FileContent;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;
import org.vikela.runtime.http.Streams;
import org.vikela.runtime.odk.FormAliases;
import org.vikela.runtime.odk.FormNames;
import org.vikela.runtime.odk.FormValidator;

/** Publishing, the catalog and requests. */
final class FileHandlers {
  /** With many uploads at once, the device reads and rewrites a chunk for each such part. */
  private static final int UPLOAD_BUFFER_BYTES = 512 << 10;

  private FileHandlers() {}

  static Response publishFile(Request request) throws IOException {
    DeviceAccess device = request.getDevice();
    Fields query = request.parseQuery();
    FileId replaces =
        query.findText("replaces").map(text -> parseFileId("replaces", text)).orElse(null);
    String name = query.getText("name");
    long heapBytes =
        request.estimateHeapBytes(
            Math.max(UPLOAD_BUFFER_BYTES, FormValidator.getMaxBufferedBytes(name)));
    FormValidator.Result upload =
        FormValidator.validateUpload(
            device, name, replaces, request.exchange().openBufferedBody(heapBytes));
    FileInfo file =
        publishContent(
            device,
            parseOptions(request, replaces, upload),
            offset -> Streams.readBytes(upload.content(), UPLOAD_BUFFER_BYTES));
    return Response.fromJson(Status.CREATED, encodeFile(request, file))
        .setHeader("Location", request.target().basePath() + "/v1/files/" + file.id());
  }

  /** {@code reader} returns the next bytes from an offset, and none at the end. */
  private static FileInfo publishContent(
      DeviceAccess device, PublishOptions options, IOFunction<Long, byte[]> reader)
      throws IOException {
    long uploadId = device.call(services -> services.files().beginPublish(options));
    try {
      for (long offset = 0; ; ) {
        byte[] bytes = reader.apply(offset);
        if (bytes.length == 0) {
          break;
        }
        device.run(services -> services.files().appendPublish(uploadId, bytes));
        offset += bytes.length;
      }
      return device.call(
          services -> services.files().finishPublish(uploadId, device.getLagMicros()));
    } catch (IOException | RuntimeException e) {
      try {
        device.run(services -> services.files().abortPublish(uploadId));
      } catch (RuntimeException abortFailure) {
        // The device discards unfinished uploads when it next loads its state.
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  static Response getFile(Request request) {
    return Response.fromJson(Status.OK, encodeFile(request, waitForFile(request)));
  }

  static Response getContent(Request request) throws IOException {
    FileInfo file = waitForFile(request);
    return FileContent.fromFile(request.getDevice(), file)
        .createResponse(request)
        .setHeader("Vikela-File-State", FileJson.summarizeState(file));
  }

  static Response updateFile(Request request) throws IOException {
    FileId id = getFileId(request);
    Fields body = request.parseJsonBody("name", "course", "language", "assigned_to");
    Optional<String> name = body.findText("name");
    String course = body.findText("course").orElse(null);
    String language = body.findText("language").orElse(null);
    Optional<Audience> audience = AudienceJson.findAudience(body);
    if (course == null && language == null) {
      Audience required =
          audience.orElseThrow(
              () -> HttpException.createBadRequest("course, language or assigned_to is required"));
      return changeFile(request, files -> files.assignFile(id, required));
    }
    if (name.filter(FormNames::isFormName).isPresent()) {
      FormValidator.publishContentKey(request.getDevice(), id);
    }
    return changeFile(
        request,
        files -> {
          audience.ifPresent(stated -> files.assignFile(id, stated));
          return files.labelFile(
              id, name.orElseGet(() -> getMainName(files, id)), course, language);
        });
  }

  static Response withdrawFile(Request request) throws IOException {
    FileId id = getFileId(request);
    Fields query = request.parseQuery();
    String name = query.findText("name").orElse(null);
    String reason = query.findText("reason").orElse("");
    DeviceAccess device = request.getDevice();
    Optional<String> currentName = query.findText("if_current");
    Consumer<FileLibrary> precondition =
        files -> currentName.ifPresent(current -> files.requireUnreplaced(id, current));
    device.run(services -> precondition.accept(services.files()));
    FormValidator.publishContentKey(device, id);
    for (Map.Entry<String, FileInfo> media :
        FormAliases.listCorrections(device, id, Objects.toString(name, "")).entrySet()) {
      publishContent(
          device,
          new PublishOptions(
              media.getKey(), PublishOptions.NO_EXPIRY, PublishOptions.UNKNOWN_SIZE, null),
          FileContent.fromFile(device, media.getValue())::readFrom);
    }
    return changeFile(
        request,
        files -> {
          precondition.accept(files);
          return files.withdrawFile(id, name, reason);
        });
  }

  static Response removeContent(Request request) {
    FileId id = getFileId(request);
    return changeFile(request, files -> files.removeFile(id));
  }

  static Response requestFile(Request request) throws IOException {
    FileId id = getFileId(request);
    long ttlMicros =
        request
            .parseJsonBody("ttl_s")
            .findMicros("ttl_s")
            .orElse(FileLibrary.DEFAULT_REQUEST_TTL_MICROS);
    return changeFile(
        request,
        files ->
            files.requestFile(
                id, PublishOptions.extendTtl(ttlMicros, request.getDevice().getLagMicros())));
  }

  static Response cancelRequest(Request request) {
    FileId id = getFileId(request);
    return changeFile(request, files -> files.cancelRequest(id));
  }

  static boolean mayReadContent(Request request) {
    return request.mayReadPath(FileJson.getContentPath(request.getPathParameter("sha256")));
  }

  private static PublishOptions parseOptions(
      Request request, @Nullable FileId replaces, FormValidator.Result upload) {
    Fields query = request.parseQuery();
    // In a scaled run the body holds the stored bytes, so its length is not the nominal size.
    boolean scaled =
        request
            .getDevice()
            .query(services -> services.status().getSettings().fileScale().getRatio() > 1);
    return new PublishOptions(
        query.getText("name"),
        query.findMicros("ttl_s").orElse(PublishOptions.NO_EXPIRY),
        request.findContentLength().filter(length -> !scaled).orElse(PublishOptions.UNKNOWN_SIZE),
        replaces,
        query.getFlag("reinstate"),
        upload.requiredNames(),
        query.findClearableText("course").orElse(null),
        query.findClearableText("language").orElse(null),
        AudienceJson.findAudience(query).orElse(null),
        upload.contentKey(),
        upload.optionalNameCount());
  }

  private static FileInfo waitForFile(Request request) {
    FileId id = getFileId(request);
    return LongPoll.waitUntil(
            request,
            services -> Optional.ofNullable(services.files().findFile(id)),
            file -> !file.isPresent() || file.get().requestState() != RequestState.OPEN)
        .orElseThrow(
            () ->
                new HttpException(
                    Status.NOT_FOUND,
                    "sha256 " + id + " is not in the catalog and has not been requested"));
  }

  private static String getMainName(FileLibrary files, FileId id) {
    return Optional.ofNullable(files.findFile(id))
        .map(FileInfo::listing)
        .orElseThrow(
            () -> new HttpException(Status.NOT_FOUND, "sha256 " + id + " is not in the catalog"))
        .name();
  }

  private static Response changeFile(Request request, Function<FileLibrary, FileInfo> change) {
    FileInfo file = request.getDevice().call(services -> change.apply(services.files()));
    return Response.fromJson(Status.OK, encodeFile(request, file));
  }

  private static FileId getFileId(Request request) {
    return parseFileId("sha256", request.getPathParameter("sha256"));
  }

  static FileId parseFileId(String fieldName, String text) {
    try {
      return FileId.parseHex(text);
    } catch (MalformedDataException e) {
      throw HttpException.createBadRequest(fieldName + " must be 64 hexadecimal digits");
    }
  }

  private static ObjectNode encodeFile(Request request, FileInfo file) {
    return new FileJson(request).encodeFile(file);
  }
}
