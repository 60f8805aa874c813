package org.vikela.analysis.scan;

import java.util.HexFormat;
import org.vikela.scenario.Micros;

/** Names of notes, titles and times in violation messages. */
public final class Labels {
  private Labels() {}

  public static String formatNote(long messageId) {
    return "note " + HexFormat.of().toHexDigits(messageId);
  }

  public static String formatTitle(long title) {
    return "title " + HexFormat.of().toHexDigits(title);
  }

  public static String formatTime(long timeMicros) {
    return Micros.formatSeconds(timeMicros) + " s";
  }
}
