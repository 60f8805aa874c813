package org.vikela.runtime.odk;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.file.model.FileId;
import org.vikela.runtime.odk.FormCatalog.Form;

/** Chooses among the listings of one form file, each of which has its own media. */
final class FormListings {
  private FormListings() {}

  /** Returns one of {@code forms} for each content. {@code files} are all catalog listings. */
  static List<Form> selectForms(List<Form> forms, List<NamedFile> files) {
    Map<FileId, List<Form>> formsById = new LinkedHashMap<>();
    for (Form form : forms) {
      formsById.computeIfAbsent(form.file().info().id(), id -> new ArrayList<>()).add(form);
    }
    return formsById.values().stream()
        .map(candidates -> selectForm(candidates, files))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Prefers a live listing, and then one with no media file that another has replaced. */
  private static Form selectForm(List<Form> candidates, List<NamedFile> files) {
    if (candidates.stream().anyMatch(form -> !form.file().isOutdated())) {
      candidates.removeIf(form -> form.file().isOutdated());
    }
    List<Form> latest = new ArrayList<>(candidates);
    latest.removeIf(
        form ->
            candidates.stream()
                .anyMatch(other -> !other.equals(form) && hasReplacedMedia(other, form, files)));
    List<Form> remaining = latest.isEmpty() ? candidates : latest;
    Form selected = remaining.get(0);
    return new Form(
        selected.definition(),
        selected.file(),
        selected.mediaByName(),
        remaining.stream().anyMatch(other -> hasDifferentMedia(selected, other)));
  }

  /** Returns whether a media file of {@code form} is a replaced version of one of {@code newer}. */
  private static boolean hasReplacedMedia(Form newer, Form form, List<NamedFile> files) {
    String prefix = FormNames.getMediaPrefix(newer.file().listing().name());
    return form.mediaByName().entrySet().stream()
        .anyMatch(
            media ->
                listReplacedFiles(files, newer.file().listing().publisher())
                    .anyMatch(
                        file ->
                            file.info().id().equals(media.getValue().info().id())
                                && file.hasName(prefix + media.getKey())));
  }

  private static Stream<NamedFile> listReplacedFiles(List<NamedFile> files, String publisher) {
    return files.stream()
        .filter(
            file ->
                file.listing().replacedBy() != null
                    && file.listing().publisher().equals(publisher));
  }

  private static boolean hasDifferentMedia(Form first, Form second) {
    return first.mediaByName().entrySet().stream()
        .anyMatch(
            media -> {
              NamedFile other = second.mediaByName().get(media.getKey());
              return other != null && !other.info().id().equals(media.getValue().info().id());
            });
  }
}
