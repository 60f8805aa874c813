package org.vikela.runtime.odk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileNames;
import org.vikela.runtime.odk.FormCatalog.Form;

/** Chooses among the listings of one form file, each of which has its own media. */
final class FormListings {
  private FormListings() {}

  /**
   * Returns the versions of each media file of {@code form}, by media name. A correction outlives
   * the form name under which it was published.
   */
  static Map<String, List<NamedFile>> findMedia(NamedFile form, List<NamedFile> files) {
    Map<String, List<NamedFile>> media = form.findMedia(files);
    listOtherNames(form, files)
        .filter(other -> isEndedName(other, files))
        .forEach(other -> applyCorrections(media, form, other, files));
    return media;
  }

  private static void applyCorrections(
      Map<String, List<NamedFile>> media, NamedFile form, NamedFile other, List<NamedFile> files) {
    for (Map.Entry<String, List<NamedFile>> correction : other.findMedia(files).entrySet()) {
      String name = correction.getKey();
      if (media.getOrDefault(name, List.of()).stream()
          .anyMatch(
              version -> version.isLive() && isCorrected(version, name, form, other, files))) {
        media.put(name, correction.getValue());
      }
    }
  }

  /** Returns one of {@code forms} for each content. {@code files} are all catalog listings. */
  static List<Form> selectForms(List<Form> forms, List<NamedFile> files) {
    Map<FileId, List<Form>> formsById = new LinkedHashMap<>();
    for (Form form : forms) {
      if (!hasWithdrawnCorrection(form, files)) {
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
   * Returns whether required media of {@code form} were replaced under another live or ended name
   * by a version that is now withdrawn.
   */
  private static boolean hasWithdrawnCorrection(Form form, List<NamedFile> files) {
    return listOtherNames(form.file(), files)
        .filter(other -> other.isLive() || isEndedName(other, files))
        .flatMap(
            other ->
                listCorrectedNames(other, form, files)
                    .filter(name -> !hasMedia(other, name, files)))
        .anyMatch(form.definition()::mayUseMedia);
  }

  /** Returns whether a name outside {@code candidates} has a correction for {@code form}. */
  private static boolean hasUnusedCorrection(
      Form form, List<Form> candidates, List<NamedFile> files) {
    return listOtherNames(form.file(), files)
        // The new media of a replaced name belong to the next version of the form.
        .filter(other -> other.listing().replacedBy() == null)
        .filter(other -> candidates.stream().map(Form::file).noneMatch(other::equals))
        .anyMatch(
            other ->
                listCorrectedNames(other, form, files)
                    .anyMatch(
                        name ->
                            hasMedia(other, name, files) || form.definition().mayUseMedia(name)));
  }

  private static boolean hasMedia(NamedFile form, String mediaName, List<NamedFile> files) {
    return form.findMedia(files).containsKey(FileNames.toKey(mediaName));
  }

  private static Stream<NamedFile> listOtherNames(NamedFile form, List<NamedFile> files) {
    return files.stream()
        .filter(file -> file.info().id().equals(form.info().id()))
        .filter(file -> file.mayBeForm() && !file.equals(form));
  }

  /**
   * Returns whether {@code form} is withdrawn or expired, and no other content may have succeeded
   * it under its name. Its media could then belong to that content.
   */
  private static boolean isEndedName(NamedFile form, List<NamedFile> files) {
    return !form.isLive()
        && form.listing().replacedBy() == null
        && files.stream()
            .noneMatch(
                file ->
                    !file.equals(form)
                        && file.listing().replacedBy() == null
                        && file.listing().publisher().equals(form.listing().publisher())
                        && file.hasName(form.listing().name()));
  }

  /** Returns whether a media file of {@code form} is a replaced version of one of {@code newer}. */
  private static boolean hasReplacedMedia(Form newer, Form form, List<NamedFile> files) {
    return form.mediaByName().entrySet().stream()
        .anyMatch(
            media ->
                mapSuccessorIds(newer.file(), media.getKey(), files)
                    .containsKey(media.getValue().info().id()));
  }

  /** Returns the media names of {@code form} whose content was corrected under {@code other}. */
  private static Stream<String> listCorrectedNames(
      NamedFile other, Form form, List<NamedFile> files) {
    return form.mediaByName().entrySet().stream()
        .filter(media -> isCorrected(media.getValue(), media.getKey(), form.file(), other, files))
        .map(Map.Entry::getKey);
  }

  /**
   * Returns whether {@code version} of {@code mediaName} was replaced under {@code other}, and none
   * of those replacements was rolled back under {@code form}.
   */
  private static boolean isCorrected(
      NamedFile version, String mediaName, NamedFile form, NamedFile other, List<NamedFile> files) {
    Map<FileId, FileId> successorIds = mapSuccessorIds(other, mediaName, files);
    Set<FileId> laterIds = new HashSet<>();
    FileId laterId = successorIds.get(version.info().id());
    while (laterId != null && laterIds.add(laterId)) {
      laterId = successorIds.get(laterId);
    }
    return !laterIds.isEmpty()
        && Collections.disjoint(laterIds, mapSuccessorIds(form, mediaName, files).keySet());
  }

  /** Returns the successor of each replaced version of {@code mediaName} under {@code form}. */
  private static Map<FileId, FileId> mapSuccessorIds(
      NamedFile form, String mediaName, List<NamedFile> files) {
    String name = FormNames.getMediaPrefix(form.listing().name()) + mediaName;
    Map<FileId, FileId> successorIds = new HashMap<>();
    for (NamedFile file : files) {
      FileId successorId = file.listing().replacedBy();
      if (successorId != null
          && file.listing().publisher().equals(form.listing().publisher())
          && file.hasName(name)) {
        successorIds.put(file.info().id(), successorId);
      }
    }
    return successorIds;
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
