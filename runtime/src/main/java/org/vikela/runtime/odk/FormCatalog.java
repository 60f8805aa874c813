package org.vikela.runtime.odk;

import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.commons.io.output.NullOutputStream;
import org.bouncycastle.util.encoders.Hex;
import org.slf4j.LoggerFactory;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.platform.StoreFullException;
import org.vikela.runtime.api.common.SearchText;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Status;
import org.w3c.dom.Element;

/** The XForms among a device's files. Content never changes, so each is parsed and hashed once. */
final class FormCatalog {
  /** Orders the numbers in versions by value, and so dates of one format by time. */
  static final Comparator<String> VERSION_ORDER =
      Comparator.comparing(version -> new SearchText().createSortKey(version));

  /**
   * A form whose definition, and the media that it refers to, are whole on this device.
   *
   * @param hasMediaConflict whether another listing of the file has unrelated media of the same
   *     name
   */
  record Form(
      FormDefinition definition,
      NamedFile file,
      Map<String, NamedFile> mediaByName,
      boolean hasMediaConflict) {
    /** Returns the title, with what a person should know before using this version. */
    String getDisplayName(List<Form> allForms) {
      if (listFiles().stream().anyMatch(NamedFile::isOutdated)) {
        return definition.title() + " (outdated)";
      }
      boolean concurrent =
          hasMediaConflict
              || listFiles().stream().anyMatch(part -> !part.listing().concurrentIds().isEmpty())
              || allForms.stream().anyMatch(this::conflictsWith);
      return definition.title() + (concurrent ? " (conflicting versions)" : "");
    }

    /**
     * Returns whether this is a new version whose new media have not replaced those of {@code old}.
     */
    boolean waitsBehind(Form old) {
      return hasIdOf(old)
          && old.file.isOutdated()
          && !file.isOutdated()
          && mediaByName.entrySet().stream()
              .anyMatch(
                  media -> media.getValue().isOutdated() && definition.mayUseMedia(media.getKey()));
    }

    private boolean conflictsWith(Form other) {
      return hasIdOf(other)
          && definition.version().equals(other.definition.version())
          && !other.file.isOutdated()
          && !file.info().id().equals(other.file.info().id());
    }

    private boolean hasIdOf(Form other) {
      return definition.formId().equals(other.definition.formId());
    }

    private List<NamedFile> listFiles() {
      List<NamedFile> files = new ArrayList<>(mediaByName.values());
      files.add(file);
      return files;
    }
  }

  /**
   * What a device has for the submissions of one version of a form.
   *
   * @param title that of {@code form}, else of the newest version here, else the form's id
   * @param form the file that they were filled from, which is whole or archived
   */
  record Match(String title, Optional<NamedFile> form) {}

  private static final ParsedFileCache<Optional<FormDefinition>> DEFINITIONS =
      new ParsedFileCache<>();

  private final DeviceAccess device;
  private final Map<FileId, String> hashes = new ConcurrentHashMap<>();

  FormCatalog(DeviceAccess device) {
    this.device = device;
  }

  /**
   * Returns the usable forms, newest version first. It requests the missing files of all forms, and
   * exempts the others from eviction.
   */
  synchronized List<Form> listForms() {
    return retryAfterFileLoss(this::assembleForms);
  }

  /**
   * Runs {@code reader} again if a file that it had listed as whole has since been replaced or
   * found corrupt. A second failure with the same whole files is thrown.
   */
  <T> T retryAfterFileLoss(Supplier<T> reader) {
    Set<Set<FileId>> triedWholeIds = new HashSet<>();
    while (true) {
      try {
        return reader.get();
      } catch (HttpException | RequestRejectedException e) {
        if (HttpException.fromFailure(e).getStatus() != Status.CONFLICT
            || !triedWholeIds.add(listWholeIds())) {
          throw e;
        }
      }
    }
  }

  private Set<FileId> listWholeIds() {
    return NamedFile.listFiles(device).stream()
        .filter(NamedFile::isWhole)
        .map(file -> file.info().id())
        .collect(Collectors.toSet());
  }

  private List<Form> assembleForms() {
    if (!device.query(services -> services.files().isCatalogConfirmed())) {
      throw new HttpException(
          Status.SERVICE_UNAVAILABLE,
          "this device's storage was restored or damaged, so its forms may have been replaced;"
              + " they are listed again after a contact with another device");
    }
    List<NamedFile> files = NamedFile.listFiles(device);
    // In a confirmed catalog, these are the files whose withdrawal a restore has erased.
    files.removeIf(file -> file.info().unconfirmed());
    List<Form> candidates = new ArrayList<>();
    Set<FileId> usedIds = new HashSet<>();
    for (NamedFile file : files) {
      Optional<FormDefinition> definition = findDefinition(file);
      if (definition.isPresent() || (file.mayBeForm() && file.isMissing())) {
        Map<String, List<NamedFile>> media = file.findMedia(files);
        usedIds.add(file.info().id());
        media
            .values()
            .forEach(versions -> versions.forEach(version -> usedIds.add(version.info().id())));
        definition.flatMap(usable -> assembleForm(usable, file, media)).ifPresent(candidates::add);
      }
    }
    files.forEach(file -> updateRetention(file.info(), usedIds.contains(file.info().id())));
    candidates.sort(Comparator.comparing(form -> form.file().isOutdated()));
    List<Form> forms = FormListings.selectForms(candidates, files);
    List<Form> assembled = new ArrayList<>(forms);
    forms.removeIf(form -> assembled.stream().anyMatch(form::waitsBehind));
    forms.sort(Comparator.comparing(form -> form.definition().version(), VERSION_ORDER.reversed()));
    return forms;
  }

  /**
   * Looks {@code version} of a form up. If this device lacks it, requests every missing file that
   * may be a form. A submission names no hash, so a version that two files may have had matches
   * neither.
   */
  Match findOrRequestForm(String formId, String version) {
    List<NamedFile> files = NamedFile.listFiles(device);
    FormVersions history = new FormVersions(new ArchivedForms(device), files);
    List<Form> versions = listVersions(files);
    versions.removeIf(form -> !form.definition().formId().equals(formId));
    for (Form form : versions) {
      if (form.definition().version().equals(version)) {
        updateRetention(form.file().info(), true);
        history
            .listUnknownVersions(form.file())
            .filter(NamedFile::isMissing)
            .forEach(file -> updateRetention(file.info(), true));
        return new Match(
            form.definition().title(),
            Optional.of(form.file()).filter(file -> !history.isAmbiguous(file)));
      }
    }
    files.stream()
        .filter(file -> file.mayBeForm() && file.isMissing())
        .forEach(file -> updateRetention(file.info(), true));
    return new Match(
        versions.stream()
            .map(Form::definition)
            .max(Comparator.comparing(FormDefinition::version, VERSION_ORDER))
            .map(FormDefinition::title)
            .orElse(formId),
        history
            .findArchivedForm(OdkHeader.computeContentKey(formId, version))
            .filter(file -> !history.isAmbiguous(file)));
  }

  /** Returns every form among {@code files}, current or not, without its media. */
  List<Form> listVersions(List<NamedFile> files) {
    List<Form> versions = new ArrayList<>();
    for (NamedFile file : files) {
      findDefinition(file).ifPresent(found -> versions.add(new Form(found, file, Map.of(), false)));
    }
    return versions;
  }

  /** Returns false only if the form is known, and has no field that could mark it as urgent. */
  synchronized boolean mayBeUrgent(String formId, String version) {
    return retryAfterFileLoss(() -> listVersions(NamedFile.listFiles(device))).stream()
        .map(Form::definition)
        .filter(form -> form.formId().equals(formId) && form.version().equals(version))
        .map(FormDefinition::hasPriorityField)
        .reduce(Boolean::logicalOr)
        .orElse(true);
  }

  /**
   * Returns the withdrawal of the form that {@code submission} was filled from, if one is known.
   */
  Optional<FileInfo.Withdrawal> findWithdrawal(Element submission) {
    return findWithdrawal(computeContentKey(submission));
  }

  Optional<FileInfo.Withdrawal> findWithdrawal(String contentKey) {
    return device.query(
        services -> Optional.ofNullable(services.files().findWithdrawal(contentKey)));
  }

  /** Returns the withdrawal of the latest version of the form of {@code submission}. */
  Optional<FileInfo.Withdrawal> findLatestWithdrawal(Element submission) {
    String contentKey = computeContentKey(submission);
    return NamedFile.listFiles(device).stream()
        .filter(
            file ->
                file.listing().contentKey().equals(contentKey)
                    && file.listing().replacedBy() != null)
        .map(file -> file.listing().withdrawal())
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Returns whether a live title has the id and version of the form of {@code submission}. */
  boolean hasLiveForm(Element submission) {
    String contentKey = computeContentKey(submission);
    return NamedFile.listFiles(device).stream()
        .anyMatch(file -> file.isLive() && file.listing().contentKey().equals(contentKey));
  }

  static String computeContentKey(Element submission) {
    return OdkHeader.computeContentKey(
        Submission.getFormId(submission), submission.getAttribute("version"));
  }

  /** Returns the hash by which OpenRosa clients detect a change. Integrity rests on SHA-256. */
  String computeHash(NamedFile file) {
    return hashes.computeIfAbsent(
        file.info().id(),
        id -> {
          try {
            MessageDigest md5 = MessageDigest.getInstance("MD5");
            file.copyContent(device, new DigestOutputStream(NullOutputStream.INSTANCE, md5));
            return "md5:" + Hex.toHexString(md5.digest());
          } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the platform has no MD5", e);
          }
        });
  }

  private Optional<FormDefinition> findDefinition(NamedFile file) {
    if (!file.mayBeForm() || !file.isWhole()) {
      return Optional.empty();
    }
    return DEFINITIONS
        .getOrParse(file.info().id(), () -> file.parseDefinition(device))
        .filter(form -> form.defect() == null);
  }

  private Optional<Form> assembleForm(
      FormDefinition definition, NamedFile file, Map<String, List<NamedFile>> media) {
    Map<String, NamedFile> wholeMedia = new TreeMap<>();
    media.forEach(
        (name, versions) ->
            versions.stream()
                .filter(NamedFile::isWhole)
                .min(Comparator.comparing(NamedFile::isOutdated))
                .ifPresent(version -> wholeMedia.put(name, version)));
    for (String name : definition.mediaNames()) {
      NamedFile version = wholeMedia.get(FileNames.toKey(name));
      if (version == null) {
        return Optional.empty();
      }
      // A client looks the file up by the form's own spelling of its name.
      wholeMedia.put(name, version);
    }
    return !definition.mediaPrefixes().isEmpty() && lacksRequiredMedia(file, media)
        ? Optional.empty()
        : Optional.of(new Form(definition, file, wholeMedia, false));
  }

  /** A file that was first published after {@code form} is not required, and never hides it. */
  private boolean lacksRequiredMedia(NamedFile form, Map<String, List<NamedFile>> media) {
    List<FileId> requiredIds =
        device.query(services -> services.files().listRequiredIds(form.info().id()));
    return media.values().stream()
        .filter(versions -> versions.stream().noneMatch(NamedFile::isWhole))
        .flatMap(List::stream)
        .anyMatch(version -> requiredIds.contains(version.info().id()));
  }

  void updateRetention(FileInfo file, boolean used) {
    DeviceAccess writer = device.applyBackoff("form retention " + file.id(), 0);
    try {
      if (!used && file.kept()) {
        writer.run(services -> services.files().releaseFile(file.id()));
      } else if (used && file.state().isWhole() && !file.kept()) {
        writer.run(services -> services.files().keepFile(file.id()));
      } else if (used && !file.state().isWhole() && file.requestState() != RequestState.OPEN) {
        writer.run(
            services ->
                services.files().requestFile(file.id(), FileLibrary.DEFAULT_REQUEST_TTL_MICROS));
      }
    } catch (RequestRejectedException | StoreFullException e) {
      LoggerFactory.getLogger(FormCatalog.class)
          .warn("Form file {} was not requested or kept: {}", file.id(), e.getMessage());
    }
  }
}
