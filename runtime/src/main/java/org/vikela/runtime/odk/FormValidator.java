package org.vikela.runtime.odk;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.MediaNames;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.platform.StoreFullException;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Status;
import org.vikela.runtime.http.Streams;
import org.xml.sax.SAXException;

/** Refuses to publish an XForm that ODK Collect could not open, or could not submit as a note. */
public final class FormValidator {
  /** Recognizes an XForm that is too damaged to be parsed. */
  private static final Pattern FORM_START =
      Pattern.compile("<\\w+:html\\b|www\\.w3\\.org/2002/xforms");

  /** Tells a form from an external instance, which may have the XForms namespace too. */
  private static final Pattern FORM_ROOT = Pattern.compile("<(\\w+:)?html\\b");

  /**
   * An upload that may be published.
   *
   * @param content all of its bytes
   * @param requiredNames the catalog names of the media that it refers to
   * @param contentKey identifies a form's id and version; empty for another file
   * @param optionalNameCount how many of the last {@code requiredNames} only match a computed name
   */
  public record Result(
      InputStream content, List<String> requiredNames, String contentKey, int optionalNameCount) {}

  private FormValidator() {}

  /** Returns how much of an upload named {@code name} its validation reads into the heap. */
  public static int getMaxBufferedBytes(String name) {
    return FormNames.isFormName(name) ? FormNames.MAX_FORM_BYTES : 0;
  }

  /** Returns whether an upload of {@code body} as {@code name} would be read as an XForm. */
  public static boolean isForm(String name, InputStream body) throws IOException {
    try {
      return FormNames.isFormName(name)
          && parseDefinition(name, Streams.readBytes(body, FormNames.MAX_FORM_BYTES + 1))
              .isPresent();
    } catch (HttpException e) {
      return false;
    }
  }

  /** Validates {@code body} if it is an XForm or would replace one, and refuses it with 400. */
  public static Result validateUpload(
      DeviceAccess device, String name, @Nullable FileId replaces, InputStream body)
      throws IOException {
    if (!FormNames.isFormName(name)) {
      if (replaces != null && replacesForm(device, name, replaces)) {
        throw createRefusal(name, "it replaces a form, so its name must end in .xml");
      }
      boolean mayBeList = FormNames.isInMediaDirectory(name) && EntityLists.isCsvName(name);
      return new Result(mayBeList ? validateList(device, name, body) : body, List.of(), "", 0);
    }
    byte[] document = Streams.readBytes(body, FormNames.MAX_FORM_BYTES + 1);
    InputStream content = new SequenceInputStream(new ByteArrayInputStream(document), body);
    return validateDocument(device, name, replaces, document, content);
  }

  /** Returns a stream with all bytes of {@code body}. */
  private static InputStream validateList(DeviceAccess device, String name, InputStream body)
      throws IOException {
    byte[] prefix = Streams.readBytes(body, EntityLists.MAX_HEADER_BYTES);
    Optional<String> defect = EntityLists.findUploadDefect(device, name, prefix);
    if (defect.isPresent()) {
      throw HttpException.createBadRequest(defect.get());
    }
    return new SequenceInputStream(new ByteArrayInputStream(prefix), body);
  }

  /** A parsed form takes several times its size on the heap, so only one is parsed at a time. */
  private static synchronized Result validateDocument(
      DeviceAccess device,
      String name,
      @Nullable FileId replaces,
      byte[] document,
      InputStream content) {
    Optional<FormDefinition> parsed = parseDefinition(name, document);
    if (!parsed.isPresent()) {
      if (replacesForm(device, name, replaces)) {
        throw createRefusal(name, "it replaces a form, but is not an XForm");
      }
      return new Result(content, List.of(), "", 0);
    }
    String defect =
        parsed.get().defect() == null
            ? EntityLists.findUnusableList(device, parsed.get()).orElse(null)
            : parsed.get().defect();
    if (defect != null) {
      throw createRefusal(name, defect);
    }
    List<NamedFile> files = NamedFile.listFiles(device);
    Set<String> published = NamedFile.findMedia(name, getDeviceId(device), files).keySet();
    List<String> requiredNames = new ArrayList<>();
    for (String mediaName : parsed.get().mediaNames()) {
      String requiredName = MediaNames.getMediaPrefix(name) + mediaName;
      if (!published.contains(FileNames.toKey(mediaName))) {
        throw createRefusal(
            name,
            MediaNames.isMediaName(mediaName)
                ? "its media file is missing; first publish '" + requiredName + "'"
                : "its media file '" + mediaName + "' does not have a plain file name");
      }
      requiredNames.add(requiredName);
    }
    for (String mediaName : published) {
      String requiredName = MediaNames.getMediaPrefix(name) + mediaName;
      if (parsed.get().mayUseMedia(mediaName)
          && requiredNames.size() < PublishOptions.MAX_REQUIRED_NAMES
          && !requiredNames.contains(requiredName)) {
        requiredNames.add(requiredName);
      }
    }
    for (FormEngine engine : ServiceLoader.load(FormEngine.class)) {
      Optional<String> error = engine.findError(document);
      if (error.isPresent()) {
        throw createRefusal(name, error.get());
      }
    }
    String version = parsed.get().version();
    String contentKey = OdkHeader.computeContentKey(parsed.get().formId(), version);
    FileId id = FileId.fromBytes(Hashes.computeSha256(document));
    FormVersions versions = new FormVersions(new ArchivedForms(device), files);
    Optional<String> other = versions.findOtherName(contentKey, id);
    if (other.isPresent()) {
      throw createRefusal(
          name,
          "other content was published as '"
              + other.get()
              + "' with its id and version '"
              + version
              + "'; give it a new version");
    }
    if (listPredecessors(device, name, replaces)
        .anyMatch(
            file ->
                !file.info().id().equals(id) && versions.mayRepeatEarlierVersion(file, version))) {
      throw createRefusal(
          name,
          "its version '"
              + version
              + "' is lower than that of the form that it replaces, and may have been used before; give it a higher version");
    }
    listPredecessors(device, name, replaces)
        .map(file -> file.info().id())
        .filter(predecessorId -> !predecessorId.equals(id))
        .forEach(predecessorId -> publishContentKey(device, predecessorId));
    return new Result(
        content,
        requiredNames,
        contentKey,
        requiredNames.size() - parsed.get().mediaNames().size());
  }

  /**
   * Lists the content key of this device's form {@code id}, if release 0.3.0 published it. Call
   * this before the form ends, after which the devices that lack it cannot read its version.
   */
  public static void publishContentKey(DeviceAccess device, FileId id) {
    List<NamedFile> files = NamedFile.listFiles(device);
    FormVersions versions = new FormVersions(new ArchivedForms(device), files);
    try {
      files.stream()
          .filter(file -> file.info().id().equals(id) && file.listing().contentKey().isEmpty())
          .findFirst()
          .flatMap(versions::findContentKey)
          .filter(key -> !key.isEmpty())
          .ifPresent(key -> device.run(services -> services.files().setContentKey(id, key)));
    } catch (HttpException | RequestRejectedException | StoreFullException e) {
      LoggerFactory.getLogger(FormValidator.class)
          .warn("The content key of form file {} was not listed: {}", id, e.getMessage());
    }
  }

  private static Optional<FormDefinition> parseDefinition(String name, byte[] document) {
    // Without its zero bytes, ASCII markup is the same in UTF-16 and UTF-32, in either byte order.
    String markup = new String(document, StandardCharsets.ISO_8859_1).replace("\0", "");
    if (FormNames.isInMediaDirectory(name) && !FORM_ROOT.matcher(markup).find()) {
      return Optional.empty();
    }
    boolean startsAsForm = FORM_START.matcher(markup).find();
    if (document.length > FormNames.MAX_FORM_BYTES) {
      if (startsAsForm) {
        throw new HttpException(
            Status.CONTENT_TOO_LARGE,
            "'" + name + "' exceeds a form's limit of " + FormNames.MAX_FORM_BYTES + " bytes");
      }
      return Optional.empty();
    }
    try {
      return FormReader.parseForm(document);
    } catch (SAXException e) {
      if (startsAsForm) {
        throw createRefusal(name, "it is not valid XML: " + e.getMessage());
      }
      return Optional.empty();
    }
  }

  private static synchronized boolean replacesForm(
      DeviceAccess device, String name, @Nullable FileId replaces) {
    return listPredecessors(device, name, replaces)
        .anyMatch(file -> file.parseDefinition(device).isPresent());
  }

  /** Returns the whole files that may be forms, and that an upload would replace. */
  private static Stream<NamedFile> listPredecessors(
      DeviceAccess device, String name, @Nullable FileId replaces) {
    String deviceId = getDeviceId(device);
    return NamedFile.listFiles(device).stream()
        .filter(file -> file.mayBeForm() && file.isWhole())
        .filter(
            file ->
                file.info().id().equals(replaces)
                    || (file.listing().publisher().equals(deviceId) && file.hasName(name)));
  }

  private static String getDeviceId(DeviceAccess device) {
    return device.query(services -> services.membership().getSelf().enrolment().deviceId());
  }

  private static HttpException createRefusal(String name, String reason) {
    return HttpException.createBadRequest("'" + name + "' is not a usable form: " + reason);
  }
}
