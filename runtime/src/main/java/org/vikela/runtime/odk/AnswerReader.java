package org.vikela.runtime.odk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.message.api.NoteContent;
import org.vikela.runtime.driver.DeviceAccess;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;

/**
 * Reads submissions with the labels of a device's forms. It looks each form up once, so use one
 * instance for one request. Call it outside device calls.
 */
public final class AnswerReader {
  private static final ParsedFileCache<FormLabels> LABELS = new ParsedFileCache<>();
  private static final Answers.Item ENCRYPTION_NOTICE =
      new Answers.Item(
          "Encrypted form",
          "Only the holder of the form's private key can read it.",
          null,
          0,
          false,
          "");

  private final DeviceAccess device;
  private final FormCatalog catalog;
  private final ArchivedForms archive;
  private final FileChoices fileChoices;
  private final Map<List<String>, FormCatalog.Match> formsByIdAndVersion = new HashMap<>();
  private final Map<String, Optional<FileInfo.Withdrawal>> withdrawalsByContentKey =
      new HashMap<>();

  public AnswerReader(DeviceAccess device) {
    this.device = device;
    catalog = new FormCatalog(device);
    archive = new ArchivedForms(device);
    fileChoices = new FileChoices(device, file -> catalog.updateRetention(file, true));
  }

  /**
   * Returns nothing unless {@code content} is an ODK submission. If its form is missing, the device
   * requests it.
   */
  public Optional<Answers> readAnswers(NoteContent content, @Nullable String language) {
    return parseSubmission(content).map(root -> readForms(() -> readAnswers(root, language)));
  }

  /** Returns nothing unless {@code content} is a submission of a form that was withdrawn. */
  public Optional<FileInfo.Withdrawal> findWithdrawal(NoteContent content) {
    OdkHeader header =
        NoteContent.isSubmissionType(content.contentType())
            ? OdkHeader.parseSubmission(content.body())
            : null;
    // The header costs a fraction of the document, and most forms are not withdrawn.
    return Optional.ofNullable(header)
        .flatMap(
            found ->
                withdrawalsByContentKey.computeIfAbsent(
                    found.contentKey(), catalog::findWithdrawal))
        .filter(withdrawal -> parseSubmission(content).isPresent());
  }

  /**
   * Returns the submitted values without instance ids, or nothing unless {@code content} is a
   * submission.
   */
  public static Optional<String> readRawValues(NoteContent content) {
    return parseSubmission(content)
        .map(
            root ->
                Xml.listDescendants(root, "*").stream()
                    .filter(element -> !Xml.listChildren(element).findAny().isPresent())
                    .filter(element -> !isInstanceId(root, element))
                    .map(Element::getTextContent)
                    .collect(Collectors.joining(" ")));
  }

  /** Returns the content key of the form of {@code document}, if that is a submission. */
  public static Optional<String> findContentKey(byte[] document) {
    return parseSubmission(new NoteContent("text/xml", document))
        .map(FormCatalog::computeContentKey);
  }

  /** Returns every text that a form on the device may show in place of a choice's value. */
  public Stream<String> listChoiceTexts() {
    return readForms(() -> listForms().map(this::getLabels).collect(Collectors.toList())).stream()
        .flatMap(FormLabels::listChoiceTexts);
  }

  /** Returns the value and label of every choice that a form takes from a media file. */
  public Stream<Map.Entry<String, String>> listFileChoices() {
    return readForms(() -> listForms().flatMap(this::listFileChoices).collect(Collectors.toList()))
        .stream();
  }

  /** Runs {@code reader} again, with new lookups, if a file is replaced or lost as it reads. */
  private <T> T readForms(Supplier<T> reader) {
    return catalog.retryAfterFileLoss(
        () -> {
          try {
            return reader.get();
          } catch (RuntimeException e) {
            formsByIdAndVersion.clear();
            throw e;
          }
        });
  }

  private Stream<Map.Entry<String, String>> listFileChoices(NamedFile form) {
    FormLabels labels = getLabels(form);
    return labels.controlsByPath.values().stream()
        .map(control -> control.itemset)
        .filter(Objects::nonNull)
        .distinct()
        .flatMap(itemset -> fileChoices.getLabels(form, labels, itemset).entrySet().stream());
  }

  private Stream<NamedFile> listForms() {
    List<NamedFile> files = NamedFile.listFiles(device);
    return Stream.concat(
        catalog.listVersions(files).stream().map(FormCatalog.Form::file),
        new FormVersions(archive, files).listArchivedForms());
  }

  private Answers readAnswers(Element root, @Nullable String language) {
    String formId = Submission.getFormId(root);
    String version = root.getAttribute("version");
    FormCatalog.Match match =
        formsByIdAndVersion.computeIfAbsent(
            List.of(formId, version), key -> resolveLabelSource(formId, version));
    Optional<NamedFile> form = match.form();
    FormLabels labels = form.map(this::getLabels).orElseGet(FormLabels::new);
    return new Answers(
        match.title(),
        form.isPresent(),
        new ArrayList<>(labels.textsByLanguage.keySet()),
        Xml.findText(root, "meta", "instanceName").orElse(""),
        Submission.findDeprecatedId(root).isPresent(),
        Submission.isEncrypted(root)
            ? List.of(ENCRYPTION_NOTICE)
            : new AnswerFormatter(
                    root,
                    labels,
                    labels.selectLanguage(language),
                    itemset ->
                        form.map(file -> fileChoices.getLabels(file, labels, itemset))
                            .orElse(Map.of()))
                .listItems());
  }

  private FormCatalog.Match resolveLabelSource(String formId, String version) {
    FormCatalog.Match match = catalog.findOrRequestForm(formId, version);
    match.form().ifPresent(archive::archiveForm);
    return match;
  }

  private FormLabels getLabels(NamedFile file) {
    return LABELS.getOrParse(file.info().id(), () -> parseLabels(file));
  }

  private FormLabels parseLabels(NamedFile file) {
    try {
      return LabelReader.parseLabels(archive.readContent(file));
    } catch (SAXException e) {
      throw new IllegalStateException(
          "form " + file.info().id() + " has a definition but is not XML", e);
    }
  }

  /**
   * Answers omit attributes, mixed text, the root's text and {@code meta}, so other XML that has
   * any of them is shown as a document.
   */
  private static boolean isSubmission(Element root) {
    List<Element> descendants = Xml.listDescendants(root, "*");
    if (Xml.hasMixedContent(root) || descendants.stream().anyMatch(Xml::hasMixedContent)) {
      return false;
    }
    return Xml.findText(root, "meta", "instanceID").isPresent()
        || (root.hasAttribute("id")
            && (!descendants.isEmpty() || root.getTextContent().trim().isEmpty())
            && Xml.listChildren(root)
                .noneMatch(
                    child ->
                        child.getLocalName().equals("meta")
                            && !child.getTextContent().trim().isEmpty())
            && Xml.listAttributeNames(root).allMatch(Set.of("id", "version")::contains)
            && !descendants.stream().flatMap(Xml::listAttributeNames).findAny().isPresent());
  }

  private static boolean isInstanceId(Element root, Element element) {
    return Set.of("instanceID", "deprecatedID").contains(element.getLocalName())
        && element.getParentNode().getLocalName().equals("meta")
        && root.equals(element.getParentNode().getParentNode());
  }

  private static Optional<Element> parseSubmission(NoteContent content) {
    try {
      return NoteContent.isSubmissionType(content.contentType())
          ? Optional.of(Xml.parseRoot(content.body())).filter(AnswerReader::isSubmission)
          : Optional.empty();
    } catch (SAXException notXml) {
      return Optional.empty();
    }
  }
}
