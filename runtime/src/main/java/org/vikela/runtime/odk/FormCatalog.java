package org.vikela.runtime.odk;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.platform.StoreFullException;
import org.vikela.runtime.api.FileContent;
import org.vikela.runtime.driver.DeviceAccess;

/**
 * The XForms among a device's files. The media of {@code NAME.xml} are the same publisher's files
 * named {@code NAME-media/FILE}. Content never changes, so each file is parsed and hashed once.
 */
final class FormCatalog {
  private static final long MAX_FORM_BYTES = 4 << 20;
  private static final String FORM_SUFFIX = ".xml";
  private static final String MEDIA_SUFFIX = "-media/";
  private static final Pattern MEDIA_NAME =
      Pattern.compile("[^./\\\\:\\p{Cntrl}][^/\\\\:\\p{Cntrl}]*");

  /** Orders digit strings by value, and dates of one format by time. */
  private static final Comparator<String> VERSION_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  /** A catalog entry that is published now. */
  record Title(FileInfo file, FileInfo.Listing listing) {}

  /** A form whose definition and media are all whole on this device. */
  record Form(FormDefinition definition, FileInfo file, Map<String, FileInfo> mediaByName) {}

  private final DeviceAccess device;
  private final Map<FileId, Optional<FormDefinition>> definitions = new ConcurrentHashMap<>();
  private final Map<FileId, String> hashes = new ConcurrentHashMap<>();

  FormCatalog(DeviceAccess device) {
    this.device = device;
  }

  /** Returns the usable forms, newest version first, and requests the files that others lack. */
  List<Form> listForms() {
    List<Title> titles = listTitles();
    List<Form> forms = new ArrayList<>();
    List<FileInfo> missing = new ArrayList<>();
    for (Title title : titles.stream().filter(FormCatalog::mayBeForm).toList()) {
      Map<String, FileInfo> media = findMedia(title.listing(), titles);
      List<FileInfo> incomplete =
          Stream.concat(Stream.of(title.file()), media.values().stream())
              .filter(file -> !FileContent.isWhole(file))
              .toList();
      missing.addAll(incomplete);
      if (incomplete.isEmpty()) {
        parseDefinition(title.file())
            .ifPresent(definition -> forms.add(new Form(definition, title.file(), media)));
      }
    }
    missing.stream()
        .filter(file -> file.requestState() != RequestState.OPEN)
        .forEach(this::requestFile);
    forms.sort(Comparator.comparing(form -> form.definition().version(), VERSION_ORDER.reversed()));
    return forms;
  }

  /** Returns the hash by which OpenRosa clients detect a change. Integrity rests on SHA-256. */
  String computeHash(FileInfo file) {
    return hashes.computeIfAbsent(
        file.id(),
        id -> {
          try {
            MessageDigest md5 = MessageDigest.getInstance("MD5");
            copyContent(file, new DigestOutputStream(OutputStream.nullOutputStream(), md5));
            return "md5:" + HexFormat.of().formatHex(md5.digest());
          } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the platform has no MD5", e);
          }
        });
  }

  private List<Title> listTitles() {
    List<Title> titles = new ArrayList<>();
    for (FileInfo file : device.query(services -> services.files().listFiles())) {
      FileInfo.Listing listing = file.listing();
      if (listing != null
          && (FileContent.isWhole(file)
              || file.state() == FileState.AVAILABLE
              || file.state() == FileState.PARTIAL)) {
        titles.add(new Title(file, listing));
      }
    }
    return titles;
  }

  private void requestFile(FileInfo file) {
    try {
      device.run(
          services ->
              services.files().requestFile(file.id(), FileLibrary.DEFAULT_REQUEST_TTL_MICROS));
    } catch (RequestRejectedException | StoreFullException e) {
      LoggerFactory.getLogger(FormCatalog.class)
          .warn("Form file {} was not requested: {}", file.id(), e.getMessage());
    }
  }

  private static boolean mayBeForm(Title title) {
    String name = title.listing().name();
    return name.toLowerCase(Locale.ROOT).endsWith(FORM_SUFFIX)
        && !name.contains(MEDIA_SUFFIX)
        && title.listing().contentBytes() <= MAX_FORM_BYTES;
  }

  private static Map<String, FileInfo> findMedia(FileInfo.Listing form, List<Title> titles) {
    String prefix =
        form.name().substring(0, form.name().length() - FORM_SUFFIX.length()) + MEDIA_SUFFIX;
    Map<String, FileInfo> media = new TreeMap<>();
    for (Title title : titles) {
      if (title.listing().name().startsWith(prefix)
          && title.listing().publisher().equals(form.publisher())) {
        media.put(title.listing().name().substring(prefix.length()), title.file());
      }
    }
    media.keySet().removeIf(MEDIA_NAME.asMatchPredicate().negate());
    return media;
  }

  private Optional<FormDefinition> parseDefinition(FileInfo file) {
    return definitions.computeIfAbsent(
        file.id(),
        id -> {
          ByteArrayOutputStream document = new ByteArrayOutputStream();
          copyContent(file, document);
          return FormDefinition.parseForm(document.toByteArray());
        });
  }

  private void copyContent(FileInfo file, OutputStream output) {
    try {
      FileContent.fromFile(device, file).writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
