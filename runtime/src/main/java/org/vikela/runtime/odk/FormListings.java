package org.vikela.runtime.odk;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.MediaNames;
import org.vikela.core.file.model.TitleScope;
import org.vikela.runtime.odk.FormCatalog.Form;

/** Chooses among the listings of one form file, each of which has its own media. */
final class FormListings {
  private FormListings() {}

  /**
   * Returns one of {@code forms} for each content, and none of a former district. {@code files} are
   * all catalog listings.
   */
  static List<Form> selectForms(List<Form> forms, List<NamedFile> files) {
    Map<FileId, List<Form>> formsById = new LinkedHashMap<>();
    for (Form form : forms) {
      if (form.file().listing().scope() != TitleScope.OTHER_DISTRICT
          && !hasWithdrawnCorrection(form, files)) {
        formsById.computeIfAbsent(form.file().info().id(), id -> new ArrayList<>()).add(form);
      }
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
        remaining.stream().anyMatch(other -> hasDifferentMedia(selected, other))
            || hasUnusedCorrection(selected, candidates, files));
  }

  /**
   * Returns whether required media of {@code form} were replaced under another live name by a
   * version that is now withdrawn.
   */
  private static boolean hasWithdrawnCorrection(Form form, List<NamedFile> files) {
    return listOtherNames(form, files)
        .filter(NamedFile::isLive)
        .flatMap(
            other ->
                listReplacedNames(other, form, files).filter(name -> !hasMedia(other, name, files)))
        .anyMatch(form.definition()::mayUseMedia);
  }

  /** Returns whether a name outside {@code candidates} has a correction for {@code form}. */
  private static boolean hasUnusedCorrection(
      Form form, List<Form> candidates, List<NamedFile> files) {
    return listOtherNames(form, files)
        // The new media of a replaced name belong to the next version of the form.
        .filter(other -> other.listing().replacedBy() == null)
        .filter(other -> candidates.stream().map(Form::file).noneMatch(other::equals))
        .anyMatch(
            other ->
                listReplacedNames(other, form, files)
                    .filter(name -> other.isLive() || !isCorrectionOverridden(other, form, name))
                    .anyMatch(
                        name ->
                            hasMedia(other, name, files) || form.definition().mayUseMedia(name)));
  }

  /**
   * Returns whether {@code mediaName} of {@code form} was published after its replacement under
   * {@code other}.
   */
  private static boolean isCorrectionOverridden(NamedFile other, Form form, String mediaName) {
    String nameKey = FileNames.toKey(MediaNames.getMediaPrefix(other.listing().name()) + mediaName);
    return Objects.requireNonNull(form.mediaByName().get(mediaName))
        .listing()
        .overriddenNames()
        .stream()
        .map(FileNames::toKey)
        .anyMatch(nameKey::equals);
  }

  private static boolean hasMedia(NamedFile form, String mediaName, List<NamedFile> files) {
    return form.findMedia(files).containsKey(FileNames.toKey(mediaName));
  }

  private static Stream<NamedFile> listOtherNames(Form form, List<NamedFile> files) {
    return files.stream()
        .filter(file -> file.info().id().equals(form.file().info().id()))
        .filter(file -> file.mayBeForm() && !file.equals(form.file()));
  }

  /** Returns whether a media file of {@code form} is a replaced version of one of {@code newer}. */
  private static boolean hasReplacedMedia(Form newer, Form form, List<NamedFile> files) {
    return listReplacedNames(newer.file(), form, files).findAny().isPresent();
  }

  /** Returns the media names of {@code form} whose content was replaced under {@code other}. */
  private static Stream<String> listReplacedNames(
      NamedFile other, Form form, List<NamedFile> files) {
    String prefix = MediaNames.getMediaPrefix(other.listing().name());
    return form.mediaByName().entrySet().stream()
        .filter(
            media ->
                listReplacedFiles(files, other.listing().publisher())
                    .anyMatch(
                        file ->
                            file.info().id().equals(media.getValue().info().id())
                                && file.hasName(prefix + media.getKey())))
        .map(Map.Entry::getKey);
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
