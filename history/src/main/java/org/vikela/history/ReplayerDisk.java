package org.vikela.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The random id of a replayer's disks in one run. Files beside a machine's history or reduction
 * list those of its replayers and their peers, which tells apart two runs of equal inputs.
 */
public record ReplayerDisk(int replayer, String id) {
  private static final String FILE_SUFFIX = ".disks";
  private static final Pattern LINE = Pattern.compile("(\\d{1,9}) (\\S+)");

  public static Path resolveFile(Path directory, String name) {
    return directory.resolve(name + FILE_SUFFIX);
  }

  public static byte[] encodeDisks(Set<ReplayerDisk> disks) {
    return disks.stream()
        .map(disk -> disk.replayer + " " + disk.id + "\n")
        .sorted()
        .collect(Collectors.joining())
        .getBytes(StandardCharsets.UTF_8);
  }

  /** Reads all files in {@code directory}. The output of {@code simulate} or of 0.4.0 has none. */
  public static Set<ReplayerDisk> readDisks(Path directory) {
    Set<ReplayerDisk> disks = new HashSet<>();
    try {
      for (Path file : HistoryFormat.listFiles(directory, FILE_SUFFIX)) {
        for (String line : Files.readAllLines(file)) {
          Matcher fields = LINE.matcher(line);
          if (!fields.matches()) {
            throw new IllegalArgumentException(
                file + ": expected a replayer index and a disk id, but found '" + line + "'");
          }
          disks.add(new ReplayerDisk(Integer.parseInt(fields.group(1)), fields.group(2)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return disks;
  }

  public static void deleteFiles(Path directory) throws IOException {
    for (Path file : HistoryFormat.listFiles(directory, FILE_SUFFIX)) {
      Files.delete(file);
    }
  }
}
