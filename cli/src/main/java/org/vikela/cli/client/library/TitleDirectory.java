package org.vikela.cli.client.library;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileNames;

/** The files under a directory, less hidden ones and those that operating systems add. */
final class TitleDirectory extends SimpleFileVisitor<Path> {
  private static final Pattern IGNORED_NAME =
      Pattern.compile(
          "(?is)(\\.|~\\$).*|Thumbs\\.db|desktop\\.ini|__MACOSX|\\$RECYCLE\\.BIN|System Volume Information|lost\\+found|LOST\\.DIR");
  private static final String MEDIA_SUFFIX = "-media";

  /**
   * A file to publish.
   *
   * @param name its relative path, so that equal file names in two courses do not replace each
   *     other
   * @param problem why it cannot be published; null if none is known
   */
  record Source(Path path, String name, @Nullable String course, @Nullable String problem) {
    /** Returns a rank that is lower for the media of a form than for the form. */
    int getUploadRank() {
      return name.toLowerCase(Locale.ROOT).endsWith(".xml")
          ? -name.split(MEDIA_SUFFIX + "/", -1).length
          : Integer.MIN_VALUE;
    }
  }

  private final Path root;
  private final List<Source> sources = new ArrayList<>();

  private TitleDirectory(Path root) {
    this.root = root;
  }

  static List<Source> listSources(Path root) throws IOException {
    TitleDirectory directory = new TitleDirectory(root);
    Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, directory);
    Map<String, Long> countsByName =
        directory.sources.stream()
            .collect(Collectors.groupingBy(Source::name, Collectors.counting()));
    return directory.sources.stream()
        .map(
            source ->
                countsByName.getOrDefault(source.name(), 0L) > 1
                    ? directory.createSource(
                        source.path(), "another file has this name in another Unicode composition")
                    : source)
        .sorted(Comparator.comparing(Source::name))
        .toList();
  }

  @Override
  public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
    return isIgnored(path) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
    return addSource(path, findProblem(path, attributes));
  }

  @Override
  public FileVisitResult visitFileFailed(Path path, IOException failure) {
    return addSource(
        path,
        failure instanceof FileSystemLoopException
            ? "it links to its own ancestor"
            : "it is not readable");
  }

  private FileVisitResult addSource(Path path, @Nullable String problem) {
    if (!isIgnored(path)) {
      sources.add(createSource(path, problem));
    }
    return FileVisitResult.CONTINUE;
  }

  private Source createSource(Path path, @Nullable String problem) {
    Path relative = root.relativize(path);
    String first = relative.getName(0).toString();
    boolean formMedia =
        first.endsWith(MEDIA_SUFFIX)
            && Files.exists(root.resolve(first.replaceFirst(MEDIA_SUFFIX + "$", ".xml")));
    return new Source(
        path,
        FileNames.toKey(relative.toString().replace(File.separatorChar, '/')),
        relative.getNameCount() == 1 || formMedia ? null : FileNames.toKey(first),
        problem);
  }

  private @Nullable String findProblem(Path path, BasicFileAttributes attributes) {
    if (!attributes.isRegularFile()) {
      return attributes.isSymbolicLink() ? "it is a broken link" : "it is not a regular file";
    } else if (root.relativize(path).toString().indexOf('\uFFFD') >= 0) {
      return "its name is not valid UTF-8";
    } else if (attributes.size() == 0) {
      return "it is empty";
    }
    return Files.isReadable(path) ? null : "it is not readable";
  }

  private boolean isIgnored(Path path) {
    return !path.equals(root) && IGNORED_NAME.matcher(String.valueOf(path.getFileName())).matches();
  }
}
