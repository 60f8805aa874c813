package org.vikela.runtime.odk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.wire.XmlEvents;
import org.xml.sax.Attributes;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Reads a {@link FormDefinition} in one pass. A large form's tree would not fit a small heap. */
final class FormReader extends DefaultHandler {
  private static final String MODEL_PATH = "/head/model";
  private static final String ITEXT_PATH = MODEL_PATH + "/itext/";
  private static final String INSTANCE_PATH = MODEL_PATH + "/instance";

  /** The path that stands for the root of the primary instance, whatever its name. */
  private static final String DATA_PATH = "data";

  private static final String MEDIA_ROOT = "jr://(?:images|audio|video|file|file-csv)/";
  private static final Pattern MEDIA_URI = Pattern.compile(MEDIA_ROOT + "(?!-$)(.+)");

  /** The start of a media URI, as the text before an output element. */
  private static final Pattern MEDIA_PREFIX = Pattern.compile(MEDIA_ROOT + "(.*)");

  /** The start of a media URI, as a string literal in an XPath expression. */
  private static final Pattern MEDIA_LITERAL = Pattern.compile("['\"]" + MEDIA_ROOT + "([^'\"]*)");

  /** The functions that name a CSV file, usually without its extension. */
  private static final Pattern CSV_FUNCTION =
      Pattern.compile("\\b(?:pulldata|search)\\(\\s*['\"]([^'\"]+?)(?:\\.csv)?['\"]");

  private static final Pattern INTEGER = Pattern.compile("-?[0-9]+");
  private static final Pattern TEXT_REFERENCE = Pattern.compile("itext\\(\\s*['\"](.*?)['\"]");

  /** The first version of the entities specification under which a client applies them offline. */
  private static final String OFFLINE_ENTITIES_VERSION = "2024.1.0";

  private final Deque<String> paths = new ArrayDeque<>();
  private final StringBuilder text = new StringBuilder();
  private final List<String> instanceIds = new ArrayList<>();
  private final Set<String> mediaNames = new TreeSet<>();
  private final Set<String> mediaPrefixes = new TreeSet<>();
  private final Set<String> csvNames = new TreeSet<>();
  private final Set<String> entityListNames = new TreeSet<>();
  private final Map<String, Set<String>> imagesByTextId = new HashMap<>();
  private String textId = "";
  private boolean inSearchQuestion;
  private boolean hasOfflineEntities;
  private boolean inLeaf;
  private boolean hasModel;
  private boolean hasInstanceId;
  private boolean hasPriorityField;
  private boolean hasDestinationField;
  private boolean encrypted;
  private boolean hasAction;
  private String declaredNamespace = "";
  private String formId = "";
  private String title = "";
  private String version = "";

  private FormReader() {}

  /** Returns nothing if {@code document} is well-formed XML but not an XForm. */
  static Optional<FormDefinition> parseForm(byte[] document) throws SAXException {
    FormReader handler = new FormReader();
    XmlEvents.parseEvents(document, handler);
    return handler.hasModel ? Optional.of(handler.createDefinition()) : Optional.empty();
  }

  @Override
  public void startPrefixMapping(String prefix, String uri) {
    declaredNamespace = prefix.isEmpty() ? uri : declaredNamespace;
  }

  @Override
  public void startElement(String uri, String localName, String name, Attributes attributes) {
    String path = paths.isEmpty() ? "" : paths.element() + "/" + localName;
    if (INSTANCE_PATH.equals(paths.peek()) && instanceIds.size() == 1) {
      path = DATA_PATH;
      formId =
          attributes.getValue("", "id") == null
              ? declaredNamespace
              : getAttribute(attributes, "id");
      version = getAttribute(attributes, "version");
    } else if (path.equals(INSTANCE_PATH)) {
      instanceIds.add(getAttribute(attributes, "id"));
    }
    hasModel |= path.equals(MODEL_PATH);
    hasAction |=
        path.equals(MODEL_PATH + "/submission") && !getAttribute(attributes, "action").isEmpty();
    hasInstanceId |= path.equals(DATA_PATH + "/meta/instanceID");
    encrypted |=
        path.equals(MODEL_PATH + "/submission")
            && !getAttribute(attributes, "base64RsaPublicKey").isEmpty();
    hasDestinationField |=
        path.startsWith(DATA_PATH) && localName.equals(Submission.DESTINATION_FIELD);
    hasPriorityField |= path.startsWith(DATA_PATH) && localName.equals(Submission.PRIORITY_FIELD);
    readEntities(path, attributes);
    readSearchQuestion(localName, attributes);
    addMediaName(getAttribute(attributes, "src"));
    if (localName.equals("input") && attributes.getValue("", "query") != null) {
      // The choices of XLSForm's select_one_external, whose file the form does not name.
      mediaNames.add("itemsets.csv");
    }
    for (int index = 0; index < attributes.getLength(); index++) {
      for (Matcher call = CSV_FUNCTION.matcher(attributes.getValue(index)); call.find(); ) {
        csvNames.add(call.group(1));
      }
      for (Matcher literal = MEDIA_LITERAL.matcher(attributes.getValue(index)); literal.find(); ) {
        mediaPrefixes.add(FileNames.toKey(literal.group(1)));
      }
    }
    if (localName.equals("output")) {
      Matcher prefix = MEDIA_PREFIX.matcher(text.toString().trim());
      if (inLeaf && prefix.matches()) {
        mediaPrefixes.add(FileNames.toKey(prefix.group(1)));
      }
    }
    paths.push(path);
    declaredNamespace = "";
    text.setLength(0);
    inLeaf = true;
  }

  @Override
  public void characters(char[] characters, int start, int length) {
    text.append(characters, start, length);
  }

  @Override
  public void endElement(String uri, String localName, String name) {
    String path = paths.pop();
    String content = text.toString().trim();
    if (path.equals("/head/title")) {
      title = content;
    } else if (inLeaf && path.startsWith(ITEXT_PATH) && content.startsWith("jr://images/")) {
      imagesByTextId.computeIfAbsent(textId, id -> new HashSet<>()).add(content);
    } else if (inSearchQuestion
        && path.endsWith("/item/value")
        && !INTEGER.matcher(content).matches()) {
      // Such an item stands for the rows of a CSV file, and its image is the name of a column.
      if (imagesByTextId.remove(textId) != null) {
        mediaPrefixes.add("");
      }
    } else if (inLeaf) {
      addMediaName(text.toString());
    }
    inLeaf = false;
  }

  private void readEntities(String path, Attributes attributes) {
    for (int index = 0; path.equals(MODEL_PATH) && index < attributes.getLength(); index++) {
      hasOfflineEntities |=
          attributes.getLocalName(index).equals("entities-version")
              && attributes.getValue(index).compareTo(OFFLINE_ENTITIES_VERSION) >= 0;
    }
    if (hasOfflineEntities && path.startsWith(DATA_PATH) && path.endsWith("/meta/entity")) {
      entityListNames.add(getAttribute(attributes, "dataset"));
    }
  }

  /** Tracks the text that is being defined, or that the label of the open item refers to. */
  private void readSearchQuestion(String localName, Attributes attributes) {
    switch (localName) {
      case "text" -> textId = getAttribute(attributes, "id");
      case "select", "select1" ->
          inSearchQuestion = CSV_FUNCTION.matcher(getAttribute(attributes, "appearance")).find();
      case "label" -> {
        Matcher reference = TEXT_REFERENCE.matcher(getAttribute(attributes, "ref"));
        textId = reference.find() ? reference.group(1) : "";
      }
      default -> {}
    }
  }

  private void addMediaName(String value) {
    Matcher uri = MEDIA_URI.matcher(value.trim());
    if (uri.matches()) {
      mediaNames.add(uri.group(1));
    }
  }

  private FormDefinition createDefinition() {
    imagesByTextId.values().forEach(images -> images.forEach(this::addMediaName));
    csvNames.stream()
        .filter(name -> !instanceIds.contains(name))
        .forEach(name -> mediaNames.add(name + ".csv"));
    return new FormDefinition(
        formId,
        title.isEmpty() ? formId : title,
        version,
        mediaNames,
        mediaPrefixes,
        entityListNames,
        hasPriorityField,
        findDefect());
  }

  private @Nullable String findDefect() {
    if (formId.isEmpty()) {
      return "its primary instance has no id";
    }
    if (!hasInstanceId) {
      return "it has no meta/instanceID";
    }
    if (encrypted && hasDestinationField) {
      return "it is encrypted, so a device could not read its " + Submission.DESTINATION_FIELD;
    }
    return hasAction ? "its <submission action> would send filled forms to another server" : null;
  }

  /** Without the empty namespace, Android's parser would also match {@code orx:version}. */
  private static String getAttribute(Attributes attributes, String name) {
    return Objects.toString(attributes.getValue("", name), "");
  }
}
