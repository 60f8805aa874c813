package org.vikela.core.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Compressible bodies. */
public final class TestTexts {
  private static final List<String> NAMES =
      List.of("sign", "sign_onset", "dose", "ward", "escort_name", "_id");
  private static final List<String> ANSWERS =
      List.of("yes", "no", "2027-01-09", "fièvre < 3 jours", "ትኩሳት", "left leg, swollen", "");

  private TestTexts() {}

  /** Returns a submission with random answers, cut at {@code byteCount}. */
  public static byte[] createForm(long seed, int byteCount) {
    Random random = new Random(seed);
    StringBuilder form = new StringBuilder("<data id=\"visit\">");
    while (form.length() < byteCount) {
      String name = NAMES.get(random.nextInt(NAMES.size())) + "_" + random.nextInt(20);
      String answer =
          random.nextInt(8) == 0
              ? Long.toHexString(random.nextLong())
              : ANSWERS.get(random.nextInt(ANSWERS.size()));
      form.append(
          answer.isEmpty() ? "<" + name + "/>" : "<" + name + ">" + answer + "</" + name + ">");
    }
    return Arrays.copyOf(form.toString().getBytes(UTF_8), byteCount);
  }
}
