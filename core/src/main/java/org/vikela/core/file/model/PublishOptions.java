package org.vikela.core.file.model;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;

/**
 * What an app states before it uploads a file.
 *
 * @param ttlMicros how long the title stays published, or {@link #NO_EXPIRY}
 * @param sizeBytes the nominal size, or {@link #UNKNOWN_SIZE}. If it is known, the app uploads
 *     exactly {@link FileScale#toStoredBytes} of it.
 * @param replaces a title of any publisher that ends in the commit that publishes the new one. This
 *     publisher's titles that are live under {@code name} always do.
 * @param reinstate whether to publish content that another handset has withdrawn or replaced
 * @param requiredNames this publisher's files without which the new one is unusable. A device
 *     serves the replaced version until these are whole too.
 * @param course null keeps that of the previous version, and an empty string clears it
 * @param language as {@code course}
 * @param assignedTo null keeps the audience of the previous version
 * @param contentKey the app's own identifier of the content, such as a form's id and version, or
 *     empty. The catalog keeps it after the content is deleted.
 * @param optionalNameCount how many of the last {@code requiredNames} are needed only while they
 *     are published
 */
public record PublishOptions(
    String name,
    long ttlMicros,
    long sizeBytes,
    @Nullable FileId replaces,
    boolean reinstate,
    List<String> requiredNames,
    @Nullable String course,
    @Nullable String language,
    @Nullable Audience assignedTo,
    String contentKey,
    int optionalNameCount) {
  public static final int MAX_LABEL_LENGTH = 100;
  public static final int MAX_REQUIRED_NAMES = 1_000;
  public static final long NO_EXPIRY = Long.MAX_VALUE;
  public static final long UNKNOWN_SIZE = -1;
  public static final int MAX_NAME_LENGTH = 255;
  public static final long MAX_SIZE_BYTES = 16_000_000_000L;

  /** The limit on any finite lifetime of a title or a request: 100 years. */
  public static final long MAX_TTL_MICROS = 36_500 * Micros.DAY;

  public PublishOptions(String name, long ttlMicros, long sizeBytes, @Nullable FileId replaces) {
    this(name, ttlMicros, sizeBytes, replaces, false, List.of());
  }

  public PublishOptions(
      String name,
      long ttlMicros,
      long sizeBytes,
      @Nullable FileId replaces,
      boolean reinstate,
      List<String> requiredNames) {
    this(name, ttlMicros, sizeBytes, replaces, reinstate, requiredNames, null, null, null);
  }

  public PublishOptions(
      String name,
      long ttlMicros,
      long sizeBytes,
      @Nullable FileId replaces,
      boolean reinstate,
      List<String> requiredNames,
      @Nullable String course,
      @Nullable String language,
      @Nullable Audience assignedTo) {
    this(
        name,
        ttlMicros,
        sizeBytes,
        replaces,
        reinstate,
        requiredNames,
        course,
        language,
        assignedTo,
        "");
  }

  public PublishOptions(
      String name,
      long ttlMicros,
      long sizeBytes,
      @Nullable FileId replaces,
      boolean reinstate,
      List<String> requiredNames,
      @Nullable String course,
      @Nullable String language,
      @Nullable Audience assignedTo,
      String contentKey) {
    this(
        name,
        ttlMicros,
        sizeBytes,
        replaces,
        reinstate,
        requiredNames,
        course,
        language,
        assignedTo,
        contentKey,
        0);
  }

  /**
   * Returns the sum, at most {@link #MAX_TTL_MICROS}. An infinite or invalid {@code ttlMicros} is
   * returned unchanged.
   */
  public static long extendTtl(long ttlMicros, long extensionMicros) {
    return ttlMicros > 0 && ttlMicros < MAX_TTL_MICROS
        ? Math.min(MAX_TTL_MICROS, ttlMicros + extensionMicros)
        : ttlMicros;
  }
}
