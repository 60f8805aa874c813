package org.vikela.runtime.content;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.NoteLock;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** The verified content of a whole file, read from the device in small parts. */
public record FileContent(DeviceAccess device, FileId id, FileInfo.Listing listing) {
  /** The heap that a paused reader holds. The device keeps the verified chunk for the next read. */
  public static final int READ_BYTES = 128 << 10;

  /** Returns the content of {@code file}, or refuses with 409 if it is not whole. */
  public static FileContent fromFile(DeviceAccess device, FileInfo file) {
    FileInfo.Listing listing = file.listing();
    if (listing == null || !file.state().isWhole()) {
      throw new HttpException(
          Status.CONFLICT,
          "the file is not whole on this device; its file_state is "
              + Json.formatEnum(file.state()));
    }
    return new FileContent(device, file.id(), listing);
  }

  /** Refuses with 403 on a revoked handset, since any file may be a list of patients. */
  public static void requireUnlocked(DeviceAccess device) {
    if (device.query(services -> services.messages().getLock().isLocked())) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.FORBIDDEN,
          NoteLock.ERROR_CODE,
          "this handset is revoked, so its files are locked");
    }
  }

  /** Returns the content, or the part that the request's Range header selects. */
  public Response createResponse(Request request) throws IOException {
    requireUnlocked(device);
    long length = listing.contentBytes();
    String entityTag = "\"" + id + "\"";
    Optional<Response> conditionalAnswer = Preconditions.evaluateRequest(request, entityTag);
    if (conditionalAnswer.isPresent()) {
      return conditionalAnswer.get();
    }
    Optional<ByteRange> selection =
        request
            .findHeader("Range")
            .filter(header -> request.findHeader("If-Range").orElse(entityTag).equals(entityTag))
            .flatMap(header -> ByteRange.parseHeader(header, length));
    ByteRange range = selection.orElse(new ByteRange(0, length));
    if (selection.isPresent() && range.isEmpty()) {
      return new HttpException(
              Status.RANGE_NOT_SATISFIABLE, "Range selects none of the file's " + length + " bytes")
          .toResponse()
          .setHeader("Content-Range", "bytes */" + length);
    }
    request.exchange().heap().reserveBytes(READ_BYTES);
    byte[] firstBytes =
        FileType.findByName(listing.name()).isPresent()
            ? new byte[0]
            : readBytes(0, FileType.SIGNATURE_BYTES);
    String mediaType =
        FileType.detectType(listing.name(), firstBytes).map(FileType::getMediaType).orElse("");
    // The first chunk is verified while the status can still report that it is corrupt.
    readBytes(range.start(), range.start() + 1);
    Response response =
        new Response(
            selection.isPresent() ? Status.PARTIAL_CONTENT : Status.OK,
            range.end() - range.start(),
            output -> writeRange(output, range.start(), range.end()));
    if (selection.isPresent()) {
      response.setHeader(
          "Content-Range", "bytes " + range.start() + "-" + (range.end() - 1) + "/" + length);
    }
    return ContentTypes.setTypeHeaders(response, listing.name(), mediaType)
        .setHeader("Accept-Ranges", "bytes")
        .setHeader("ETag", entityTag);
  }

  public void writeTo(OutputStream output) throws IOException {
    writeRange(output, 0, listing.contentBytes());
  }

  /** Returns some bytes from {@code offset}, and none at the end of the content. */
  public byte[] readFrom(long offset) {
    return offset < listing.contentBytes()
        ? readBytes(offset, listing.contentBytes())
        : new byte[0];
  }

  /** Writes the bytes from {@code start}, up to but not including {@code end}. */
  public void writeRange(OutputStream output, long start, long end) throws IOException {
    for (long offset = start; offset < end; ) {
      byte[] bytes = readBytes(offset, end);
      output.write(bytes);
      offset += bytes.length;
    }
  }

  private byte[] readBytes(long offset, long end) {
    int maxLength = (int) Math.min(READ_BYTES, end - offset);
    return device
        .call(services -> Optional.ofNullable(services.files().readContent(id, offset, maxLength)))
        .filter(bytes -> bytes.length > 0)
        .orElseThrow(
            () ->
                new HttpException(
                    Status.CONFLICT,
                    "the stored file is corrupt; the device will fetch the damaged part again"));
  }
}
