package org.vikela.core.message.api;

import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text form of a message id: 16 hexadecimal digits. */
public final class MessageIds {
  private static final Pattern FORMAT = Pattern.compile("[0-9a-fA-F]{16}");

  private MessageIds() {}

  public static String format(long messageId) {
    return String.format(Locale.ROOT, "%016x", messageId);
  }

  /** Returns the id that {@code text} names, or null if it is not 16 hexadecimal digits. */
  public static @Nullable Long parse(String text) {
    return FORMAT.matcher(text).matches() ? Long.parseUnsignedLong(text, 16) : null;
  }
}
