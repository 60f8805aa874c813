package org.vikela.runtime.odk;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.xml.sax.SAXException;

/**
 * Finds the {@code files} that have had one id and version. Release 0.3.0 listed no content keys,
 * so those of its files are computed from their content.
 */
record FormVersions(ArchivedForms archive, List<NamedFile> files) {
  private static final ParsedFileCache<Optional<FormDefinition>> DEFINITIONS =
      new ParsedFileCache<>();

  /** Returns an empty key if {@code file} is no form, and nothing if this device cannot tell. */
  Optional<String> findContentKey(NamedFile file) {
    if (!file.listing().contentKey().isEmpty() || !file.mayBeForm()) {
      return Optional.of(file.listing().contentKey());
    } else if (!file.isWhole() && !archive.hasForm(file)) {
      return Optional.empty();
    }
    return Optional.of(
        findDefinition(file)
            .map(form -> OdkHeader.computeContentKey(form.formId(), form.version()))
            .orElse(""));
  }

  /**
   * Returns a name, live, ended or suspended, that has {@code contentKey} and other content than
   * {@code id}. Workers may have filled in a form before its entry was suspended.
   */
  Optional<String> findOtherName(String contentKey, FileId id) {
    String name =
        files.stream()
            .filter(file -> !file.info().id().equals(id) && hasContentKey(file, contentKey))
            .map(file -> file.listing().name())
            .findFirst()
            .orElse(null);
    return name != null
        ? Optional.of(name)
        : archive
            .device()
            .query(
                services ->
                    Optional.ofNullable(services.files().findSuspendedName(contentKey, id)));
  }

  /** Returns the archived forms that are replaced or expired. */
  Stream<NamedFile> listArchivedForms() {
    return selectArchived(
        files.stream().filter(file -> !findContentKey(file).orElse("").isEmpty()));
  }

  /** Returns the one of {@link #listArchivedForms} that has {@code contentKey}. */
  Optional<NamedFile> findArchivedForm(String contentKey) {
    return selectArchived(files.stream().filter(file -> hasContentKey(file, contentKey)))
        .findFirst();
  }

  /** Returns whether another file has had, or may have had, the id and version of {@code form}. */
  boolean isAmbiguous(NamedFile form) {
    return findContentKey(form).flatMap(key -> findOtherName(key, form.info().id())).isPresent()
        || listUnknownVersions(form).findAny().isPresent()
        || listPredecessors(form)
            .anyMatch(
                predecessor ->
                    findVersion(form)
                        .filter(version -> mayRepeatEarlierVersion(predecessor, version))
                        .isPresent());
  }

  /**
   * Returns whether a successor of {@code form} with {@code version} may repeat the version of a
   * file that {@code form} has replaced, directly or not. Versions are taken to have risen.
   */
  boolean mayRepeatEarlierVersion(NamedFile form, String version) {
    List<NamedFile> lineage = new ArrayList<>(List.of(form));
    for (int index = 0; index < lineage.size(); index++) {
      listPredecessors(lineage.get(index))
          .filter(file -> !lineage.contains(file))
          .forEach(lineage::add);
    }
    return lineage.stream().anyMatch(file -> !findContentKey(file).isPresent())
        && findVersion(form)
            .filter(latest -> FormCatalog.VERSION_ORDER.compare(version, latest) < 0)
            .isPresent();
  }

  private Stream<NamedFile> listPredecessors(NamedFile form) {
    return files.stream().filter(file -> form.info().id().equals(file.listing().replacedBy()));
  }

  private Optional<String> findVersion(NamedFile file) {
    return findDefinition(file).map(FormDefinition::version);
  }

  /** Returns nothing if {@code file} is no form, or if this device lacks its content. */
  private Optional<FormDefinition> findDefinition(NamedFile file) {
    return file.mayBeForm() && (file.isWhole() || archive.hasForm(file))
        ? DEFINITIONS.getOrParse(file.info().id(), () -> parseDefinition(file))
        : Optional.empty();
  }

  /**
   * Returns the files with no known key from which {@code form} may have kept its version. A form
   * that replaces one with a known key was edited from that.
   */
  Stream<NamedFile> listUnknownVersions(NamedFile form) {
    FileId id = form.info().id();
    boolean hasKnownPredecessor =
        files.stream()
            .anyMatch(
                file -> id.equals(file.listing().replacedBy()) && findContentKey(file).isPresent());
    return files.stream()
        .filter(file -> !file.info().id().equals(id))
        .filter(
            file ->
                file.listing().replacedBy() != null
                    ? id.equals(file.listing().replacedBy())
                    : !hasKnownPredecessor && mayBeVersionOf(file, form))
        .filter(file -> !findContentKey(file).isPresent());
  }

  /** Renaming a form under release 0.3.0 took a withdrawal. */
  private static boolean mayBeVersionOf(NamedFile file, NamedFile form) {
    return file.hasName(form.listing().name())
        || (form.listing().contentKey().isEmpty() && !file.isMissing());
  }

  private Stream<NamedFile> selectArchived(Stream<NamedFile> forms) {
    return forms
        .filter(
            file -> file.listing().replacedBy() != null || file.info().state() == FileState.EXPIRED)
        .filter(archive::hasForm);
  }

  private boolean hasContentKey(NamedFile file, String contentKey) {
    return findContentKey(file).filter(contentKey::equals).isPresent();
  }

  private Optional<FormDefinition> parseDefinition(NamedFile file) {
    try {
      return FormReader.parseForm(archive.readContent(file));
    } catch (SAXException notXml) {
      return Optional.empty();
    }
  }
}
