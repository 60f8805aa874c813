package org.vikela.runtime.api.library;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.PortableNames;
import org.vikela.runtime.api.common.SearchText;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.search.SearchTerm;
import org.vikela.runtime.search.Tokenizer;

/** Filters and orders one snapshot of the catalog by a request's query. Not thread-safe. */
final class TitleQuery {
  private final SearchText searchText = new SearchText();
  private final Tokenizer tokenizer = new Tokenizer();
  private final Fields query;
  private final List<FileInfo> catalog;
  private final Predicate<FileInfo> isNew;

  private record Match(String sortKey, FileInfo file) {}

  TitleQuery(Request request, Predicate<FileInfo> isNew) {
    query = request.parseQuery();
    catalog = request.getDevice().query(services -> services.files().listFiles());
    this.isNew = isNew;
  }

  /** Returns the entries that pass every filter, in natural order of course and then name. */
  List<FileInfo> listMatches() {
    return catalog.stream()
        .filter(createFilter())
        .map(file -> new Match(createSortKey(file), file))
        .sorted(Comparator.comparing(Match::sortKey))
        .map(Match::file)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Applies {@code offset} and {@code limit}. */
  Stream<FileInfo> selectPage(List<FileInfo> matches) {
    return matches.stream()
        .skip(query.findInteger("offset", 0).orElse(0L))
        .limit(query.findInteger("limit", 0).orElse(Long.MAX_VALUE));
  }

  long countNewTitles() {
    return catalog.stream().filter(isNew).count();
  }

  /** Returns the distinct values of {@code field} among all live titles, in natural order. */
  Collection<String> listValues(Function<FileInfo.Listing, String> field) {
    Map<String, String> valuesByKey = new TreeMap<>();
    catalog.stream()
        .filter(file -> file.state().isLive())
        .map(file -> getText(file, field))
        .filter(value -> !value.isEmpty())
        .distinct()
        .forEach(value -> valuesByKey.putIfAbsent(searchText.createSortKey(value), value));
    return valuesByKey.values();
  }

  private Predicate<FileInfo> createFilter() {
    List<SearchTerm> terms = SearchTerm.parseQuery(query.findText("q").orElse(""), tokenizer);
    Optional<FileId> id =
        query.findText("sha256").map(text -> FileHandlers.parseFileId("sha256", text));
    return createFlagFilter("new", isNew)
        .and(createFlagFilter("local", file -> file.state().isWhole()))
        .and(createFlagFilter("current", TitleQuery::isCurrent))
        .and(createTextFilter("course", FileInfo.Listing::course))
        .and(createTextFilter("language", FileInfo.Listing::language))
        .and(file -> id.map(file.id()::equals).orElse(true))
        .and(file -> terms.isEmpty() || hasTerms(file, terms));
  }

  private Predicate<FileInfo> createFlagFilter(String name, Predicate<FileInfo> flag) {
    Optional<Boolean> expected = query.findBoolean(name);
    return file -> !expected.isPresent() || expected.get() == flag.test(file);
  }

  private Predicate<FileInfo> createTextFilter(
      String name, Function<FileInfo.Listing, String> field) {
    Optional<String> expected = query.findText(name).map(searchText::createSortKey);
    return file ->
        !expected.isPresent()
            || expected.get().equals(searchText.createSortKey(getText(file, field)));
  }

  private boolean hasTerms(FileInfo file, List<SearchTerm> terms) {
    String tokens = tokenizer.tokenizeText(getName(file) + " " + getCourse(file));
    return terms.stream().allMatch(term -> term.isFoundIn(tokens));
  }

  /** A name from a published directory starts with its course, and sorts like one that does not. */
  private String createSortKey(FileInfo file) {
    String course = getCourse(file);
    String name = getName(file);
    String shortName = name.startsWith(course + "/") ? name.substring(course.length() + 1) : name;
    String extension = PortableNames.getExtension(shortName);
    String stem = shortName.substring(0, shortName.length() - extension.length());
    return searchText.createSortKey(String.join("\0", course, stem, extension));
  }

  /** An ended title is current while it is served, or to report why its request failed. */
  private static boolean isCurrent(FileInfo file) {
    return switch (file.requestState()) {
      case OPEN, EXPIRED, UNDELIVERABLE -> true;
      default -> file.state().isLive() || file.state().isWhole();
    };
  }

  private static String getName(FileInfo file) {
    return getText(file, FileInfo.Listing::name);
  }

  private static String getCourse(FileInfo file) {
    return getText(file, FileInfo.Listing::course);
  }

  private static String getText(FileInfo file, Function<FileInfo.Listing, String> field) {
    return Optional.ofNullable(file.listing()).map(field).orElse("");
  }
}
