package org.vikela.runtime.odk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.XmlEvents;
import org.vikela.runtime.odk.FormLabels.Control;
import org.vikela.runtime.odk.FormLabels.Itemset;
import org.vikela.runtime.odk.FormLabels.Label;
import org.xml.sax.Attributes;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.AttributesImpl;
import org.xml.sax.helpers.DefaultHandler;

/** Reads {@link FormLabels} in one pass. A large form's tree would not fit a small heap. */
final class LabelReader extends DefaultHandler {
  private static final Set<String> CONTROL_NAMES =
      Set.of(
          "group", "repeat", "input", "select1", "select", "rank", "range", "upload", "trigger",
          "secret");
  private static final Set<String> TEXT_NAMES = Set.of("label", "hint", "value");
  private static final Set<String> LINE_BREAK_NAMES = Set.of("br", "p", "div", "li");
  private static final String CSV_ROOT = "jr://file-csv/";
  private static final Pattern ITEXT_CALL =
      Pattern.compile("itext\\(\\s*['\"]?(.*?)['\"]?\\s*\\)\\s*$");
  private static final Pattern INSTANCE_CALL = Pattern.compile("instance\\(\\s*['\"](.*?)['\"]");

  /**
   * The number of ancestors of a secondary instance's item: html, head, model, instance and root.
   */
  private static final int ITEM_DEPTH = 5;

  /**
   * An open element; {@code path} is that of the innermost control. A group with no reference has
   * no path of its own, and is described by {@code section}.
   */
  private record OpenElement(
      String name, Attributes attributes, String path, @Nullable Control section) {
    String getAttribute(String attributeName) {
      return Objects.toString(attributes.getValue(attributeName), "").trim();
    }
  }

  private final FormLabels labels = new FormLabels();
  private final Deque<OpenElement> ancestors = new ArrayDeque<>();
  private final Map<String, String> referencesByBind = new HashMap<>();
  private final StringBuilder text = new StringBuilder();
  private final List<String> itemFields = new ArrayList<>();
  private Label choiceLabel = new Label("", false);
  private String choiceValue = "";

  private LabelReader() {}

  static FormLabels parseLabels(byte[] document) throws SAXException {
    LabelReader reader = new LabelReader();
    XmlEvents.parseEvents(document, reader);
    return reader.labels;
  }

  @Override
  public void startElement(String uri, String localName, String name, Attributes attributes) {
    String path = ancestors.isEmpty() ? "" : ancestors.element().path();
    OpenElement element = new OpenElement(localName, new AttributesImpl(attributes), path, null);
    if (CONTROL_NAMES.contains(localName) && findAncestor("body").isPresent()) {
      String reference =
          referencesByBind.getOrDefault(
              element.getAttribute("bind"),
              element.getAttribute("ref") + element.getAttribute("nodeset"));
      element =
          new OpenElement(
              localName,
              element.attributes(),
              resolvePath(path, reference),
              reference.isEmpty() ? new Control() : null);
      if (!reference.isEmpty() && !labels.controlsByPath.containsKey(element.path())) {
        labels.controlsByPath.put(element.path(), createControl());
      }
    } else if (localName.equals("bind") && !element.getAttribute("id").isEmpty()) {
      referencesByBind.put(element.getAttribute("id"), element.getAttribute("nodeset"));
    } else if (localName.equals("instance") && element.getAttribute("src").startsWith(CSV_ROOT)) {
      labels.fileNamesByInstance.put(
          element.getAttribute("id"), element.getAttribute("src").substring(CSV_ROOT.length()));
    }
    if (localName.equals("output")) {
      text.append(FormLabels.OUTPUT_DELIMITER)
          .append(element.getAttribute(attributes.getValue("ref") == null ? "value" : "ref"))
          .append(FormLabels.OUTPUT_DELIMITER);
    }
    delimitText(localName);
    ancestors.push(element);
  }

  @Override
  public void characters(char[] characters, int start, int length) {
    text.append(characters, start, length);
  }

  @Override
  public void endElement(String uri, String localName, String name) {
    OpenElement element = ancestors.pop();
    // String.trim would also remove a delimiter.
    String content = text.toString().replaceAll("\\s+", " ").replaceAll("^ | $", "");
    Optional<OpenElement> instance = findAncestor("instance");
    if (instance.isPresent()) {
      readInstanceElement(instance.get().getAttribute("id"), localName, content);
    } else if (findAncestor("itext").isPresent()) {
      readTranslation(element, content);
    } else if (findAncestor("body").isPresent()) {
      readBodyElement(element, ancestors.element(), content);
    }
    delimitText(localName);
  }

  /** Handles a start or end tag. Markup inside a label or a translation is part of its text. */
  private void delimitText(String localName) {
    if (ancestors.stream().noneMatch(ancestor -> TEXT_NAMES.contains(ancestor.name()))) {
      text.setLength(0);
    } else if (LINE_BREAK_NAMES.contains(localName)) {
      text.append(' ');
    }
  }

  /**
   * Resolves an XPath {@code reference} of child and parent steps. Prefixes and the root are
   * dropped.
   */
  static String resolvePath(String contextPath, String reference) {
    String path = reference.startsWith("/") ? "" : contextPath;
    for (String step : reference.replaceFirst("^/[^/]*", "").split("/", -1)) {
      if (step.equals("..")) {
        path = path.substring(0, Math.max(0, path.lastIndexOf('/')));
      } else if (!Set.of("", ".", "current()").contains(step)) {
        path += "/" + step.substring(step.indexOf(':') + 1);
      }
    }
    return path;
  }

  private Control createControl() {
    Control control = new Control();
    for (OpenElement ancestor : ancestors) {
      if (ancestor.section() == null) {
        break;
      }
      control.sections.add(0, ancestor.section());
    }
    return control;
  }

  private void readInstanceElement(String instanceId, String name, String content) {
    if (ancestors.size() == ITEM_DEPTH + 1) {
      Collections.addAll(itemFields, name, content);
    } else if (ancestors.size() == ITEM_DEPTH) {
      labels
          .itemsByInstance
          .computeIfAbsent(instanceId, id -> new ArrayList<>())
          .add(new ArrayList<>(itemFields));
      itemFields.clear();
    }
  }

  private void readTranslation(OpenElement element, String content) {
    Optional<OpenElement> translation = findAncestor("translation");
    if (translation.isPresent()
        && element.name().equals("value")
        && Set.of("", "long").contains(element.getAttribute("form"))) {
      String language = translation.get().getAttribute("lang");
      if (labels.textsByLanguage.isEmpty()
          || translation.get().attributes().getValue("default") != null) {
        labels.defaultLanguage = language;
      }
      labels
          .textsByLanguage
          .computeIfAbsent(language, key -> new HashMap<>())
          .put(ancestors.element().getAttribute("id"), content);
    }
  }

  private void readBodyElement(OpenElement element, OpenElement parent, String content) {
    Control control = labels.controlsByPath.computeIfAbsent(element.path(), path -> new Control());
    String reference = element.getAttribute("ref");
    switch (element.name()) {
      case "label" -> {
        choiceLabel = createLabel(reference, parent.name().equals("itemset") ? reference : content);
        Control labelled = Objects.requireNonNullElse(parent.section(), control);
        // A repeat shares the path of its group, whose label came first.
        if (CONTROL_NAMES.contains(parent.name()) && labelled.label == null) {
          labelled.label = choiceLabel;
        }
      }
      case "hint" ->
          Objects.requireNonNullElse(parent.section(), control).hint =
              createLabel(reference, content);
      case "value" -> choiceValue = reference + content;
      // A value that two choices have gets no label.
      case "item" ->
          control.choices.merge(
              choiceValue,
              choiceLabel,
              (first, second) -> first.equals(second) ? first : new Label("", false));
      case "itemset" -> {
        Matcher call = INSTANCE_CALL.matcher(element.getAttribute("nodeset"));
        control.itemset = new Itemset(call.find() ? call.group(1) : "", choiceValue, choiceLabel);
      }
      case "select", "rank" -> control.multiple = true;
      case "repeat" -> control.repeated = true;
      default -> {}
    }
  }

  /** Returns the translation that {@code reference} names, or else {@code defaultText}. */
  private static Label createLabel(String reference, String defaultText) {
    Matcher call = ITEXT_CALL.matcher(reference);
    return call.find() ? new Label(call.group(1), true) : new Label(defaultText, false);
  }

  /** Returns the outermost open element with {@code name}. */
  private Optional<OpenElement> findAncestor(String name) {
    return ancestors.stream()
        .filter(ancestor -> ancestor.name().equals(name))
        .reduce((inner, outer) -> outer);
  }
}
