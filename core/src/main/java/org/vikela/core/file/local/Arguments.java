package org.vikela.core.file.local;

import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.storage.Upload;
import org.vikela.core.identity.Names;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;

/** Checks the arguments of an app's calls; each refusal names the field. */
final class Arguments {
  private Arguments() {}

  static void validateOptions(PublishOptions options) {
    String name = options.name();
    if (name.isEmpty() || name.length() > PublishOptions.MAX_NAME_LENGTH) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "name must have 1 to "
              + PublishOptions.MAX_NAME_LENGTH
              + " characters, got "
              + name.length());
    }
    if (name.chars().anyMatch(Character::isISOControl)) {
      throw new RequestRejectedException(
          Reason.INVALID, "name must not contain control characters");
    }
    validateLabels(options.course(), options.language());
    validateText("content_key", options.contentKey(), PublishOptions.MAX_LABEL_LENGTH);
    if (options.requiredNames().size() > PublishOptions.MAX_REQUIRED_NAMES) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "a file may require "
              + PublishOptions.MAX_REQUIRED_NAMES
              + " others, got "
              + options.requiredNames().size());
    }
    if (options.optionalNameCount() < 0
        || options.optionalNameCount() > options.requiredNames().size()) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "optionalNameCount must be from 0 to "
              + options.requiredNames().size()
              + ", got "
              + options.optionalNameCount());
    }
    if (options.ttlMicros() != PublishOptions.NO_EXPIRY) {
      validateTtl(options.ttlMicros());
    }
    long sizeBytes = options.sizeBytes();
    if (sizeBytes != PublishOptions.UNKNOWN_SIZE
        && (sizeBytes < 1 || sizeBytes > PublishOptions.MAX_SIZE_BYTES)) {
      throw new RequestRejectedException(
          sizeBytes < 1 ? Reason.INVALID : Reason.TOO_LARGE,
          "size_bytes must be from 1 to " + PublishOptions.MAX_SIZE_BYTES + ", got " + sizeBytes);
    }
  }

  static void validateLabels(@Nullable String course, @Nullable String language) {
    validateText("course", course, PublishOptions.MAX_LABEL_LENGTH);
    validateText("language", language, PublishOptions.MAX_LABEL_LENGTH);
  }

  static void validateAlert(String text, Audience audience, long ttlMicros) {
    validateText("text", text, Alert.MAX_TEXT_LENGTH);
    if (Names.getComparisonKey(text).isEmpty()) {
      throw new RequestRejectedException(Reason.INVALID, "text must not be blank");
    }
    if (audience.isEmpty()) {
      throw new RequestRejectedException(
          Reason.INVALID, "assigned_to must be everyone or at least one village");
    }
    validateTtl(ttlMicros);
  }

  static void validateText(String fieldName, @Nullable String text, int maxLength) {
    if (text == null) {
      return;
    }
    if (text.length() > maxLength) {
      throw new RequestRejectedException(
          Reason.INVALID,
          fieldName + " must have at most " + maxLength + " characters, got " + text.length());
    }
    if (text.chars().anyMatch(code -> Character.isISOControl(code) && "\t\r\n".indexOf(code) < 0)) {
      throw new RequestRejectedException(
          Reason.INVALID, fieldName + " must not contain control characters");
    }
  }

  static void validateTtl(long ttlMicros) {
    if (ttlMicros < 1 || ttlMicros > PublishOptions.MAX_TTL_MICROS) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "ttl_s must be positive and at most "
              + PublishOptions.MAX_TTL_MICROS / Micros.SECOND
              + ", got "
              + ttlMicros / Micros.SECOND);
    }
  }

  static void validateUploadedLength(Upload upload) {
    if (upload.getUploadedBytes() == 0) {
      throw new RequestRejectedException(Reason.INVALID, "the content is empty");
    }
    if (upload.getOptions().sizeBytes() != PublishOptions.UNKNOWN_SIZE
        && upload.getUploadedBytes() != upload.getMaxContentBytes()) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "expected "
              + upload.getMaxContentBytes()
              + " bytes of content, got "
              + upload.getUploadedBytes());
    }
  }

  static void validateRange(long offset, int maxLength, long contentBytes) {
    if (offset < 0 || offset > contentBytes || maxLength < 1) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "offset "
              + offset
              + " and length "
              + maxLength
              + " are no range of "
              + contentBytes
              + " bytes");
    }
  }

  static RequestRejectedException createAlertNotFound(long id) {
    return new RequestRejectedException(
        Reason.NOT_FOUND, String.format("alert %016x is not on this device", id));
  }

  static RequestRejectedException createNotFound(FileId id) {
    return new RequestRejectedException(
        Reason.NOT_FOUND, "sha256 " + id + " is not in this device's catalog");
  }
}
