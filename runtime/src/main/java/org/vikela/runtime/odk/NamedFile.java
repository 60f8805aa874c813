package org.vikela.runtime.odk;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.MediaNames;
import org.vikela.runtime.content.FileContent;
import org.vikela.runtime.driver.DeviceAccess;
import org.xml.sax.SAXException;

/** One publisher's name for a title in the catalog. */
record NamedFile(FileInfo info, FileInfo.Listing listing) {
  /** Returns every listing, including those that have ended. */
  static List<NamedFile> listFiles(DeviceAccess device) {
    List<NamedFile> files = new ArrayList<>();
    for (FileInfo info : device.query(services -> services.files().listPublications())) {
      files.add(new NamedFile(info, Objects.requireNonNull(info.listing())));
    }
    return files;
  }

  /** Returns whether it is live, and not yet whole on this device. */
  boolean isMissing() {
    return info.state() == FileState.AVAILABLE || info.state() == FileState.PARTIAL;
  }

  boolean isLive() {
    return isMissing() || (isWhole() && !isOutdated());
  }

  boolean isWhole() {
    return info.state().isWhole();
  }

  boolean isOutdated() {
    return info.state() == FileState.OUTDATED;
  }

  /** In a media directory, only the content key from its validation marks a file as a form. */
  boolean mayBeForm() {
    return FormNames.isFormName(listing.name())
        && !(FormNames.isInMediaDirectory(listing.name()) && listing.contentKey().isEmpty())
        && listing.contentBytes() <= FormNames.MAX_FORM_BYTES;
  }

  /** Returns the versions of each of this form's media among {@code files}, by media name. */
  Map<String, List<NamedFile>> findMedia(List<NamedFile> files) {
    return findMedia(listing.name(), listing.publisher(), files);
  }

  static Map<String, List<NamedFile>> findMedia(
      String formName, String publisher, List<NamedFile> files) {
    String prefix = MediaNames.getMediaPrefix(formName);
    Map<String, List<NamedFile>> media = new TreeMap<>();
    for (NamedFile file : files) {
      String name = FileNames.toKey(file.listing.name());
      if (name.startsWith(prefix) && file.listing.publisher().equals(publisher)) {
        media.computeIfAbsent(name.substring(prefix.length()), key -> new ArrayList<>()).add(file);
      }
    }
    for (List<NamedFile> versions : media.values()) {
      if (versions.stream().noneMatch(NamedFile::isLive)) {
        addReplacements(versions, files);
      }
      versions.removeIf(version -> !version.isWhole() && !version.isMissing());
    }
    media.values().removeIf(List::isEmpty);
    media.keySet().removeIf(name -> !MediaNames.isMediaName(name));
    return media;
  }

  /** Appends the transitive replacements of {@code versions}, under any name and publisher. */
  private static void addReplacements(List<NamedFile> versions, List<NamedFile> files) {
    for (int index = 0; index < versions.size(); index++) {
      FileId successorId = versions.get(index).listing.replacedBy();
      for (NamedFile file : files) {
        if (file.info.id().equals(successorId) && !versions.contains(file)) {
          versions.add(file);
        }
      }
    }
  }

  boolean hasName(String name) {
    return FileNames.toKey(listing.name()).equals(FileNames.toKey(name));
  }

  /** Reads this whole file, and returns nothing if it is not an XForm. */
  Optional<FormDefinition> parseDefinition(DeviceAccess device) {
    try {
      return FormReader.parseForm(readContent(device));
    } catch (SAXException e) {
      return Optional.empty();
    }
  }

  byte[] readContent(DeviceAccess device) {
    ByteArrayOutputStream document = new ByteArrayOutputStream((int) listing.contentBytes());
    copyContent(device, document);
    return document.toByteArray();
  }

  /** Reads at most {@code maxBytes} from the start of this whole file. */
  byte[] readPrefix(DeviceAccess device, int maxBytes) {
    ByteArrayOutputStream prefix = new ByteArrayOutputStream();
    try {
      FileContent.fromFile(device, info)
          .writeRange(prefix, 0, Math.min(maxBytes, listing.contentBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return prefix.toByteArray();
  }

  void copyContent(DeviceAccess device, OutputStream output) {
    try {
      FileContent.fromFile(device, info).writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
