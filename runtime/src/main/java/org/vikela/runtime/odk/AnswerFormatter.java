package org.vikela.runtime.odk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.runtime.odk.FormLabels.Control;
import org.vikela.runtime.odk.FormLabels.Itemset;
import org.w3c.dom.Element;

/**
 * Labels the answers below {@code root}, the root element of a submission, in one {@code language}.
 * {@code fileLabels} returns the labels, by value, of choices from a media file.
 */
record AnswerFormatter(
    Element root,
    FormLabels labels,
    String language,
    Function<Itemset, Map<String, String>> fileLabels) {
  private static final Pattern PLAIN_PATH =
      Pattern.compile("(current\\(\\))?[\\p{L}\\p{M}\\p{N}_./:-]+");

  /** Stands for an output whose expression is not a path. */
  private static final String UNEVALUATED_OUTPUT = "[…]";

  /** The usual names of XLSForm's metadata questions. */
  private static final Set<String> METADATA_NAMES =
      Set.of(
          "start",
          "end",
          "starttime",
          "endtime",
          "start_time",
          "end_time",
          "today",
          "deviceid",
          "device_id",
          "subscriberid",
          "simserial",
          "simid",
          "phonenumber",
          "devicephonenum",
          "username",
          "start_geopoint",
          "startgeopoint",
          "start-geopoint",
          "email");

  /**
   * What Collect writes under any name: a time in milliseconds, its install id, an id or a log's
   * name.
   */
  private static final Pattern METADATA_VALUE =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d\\.\\d{3}(Z|[+-][\\d:]+)|(collect|uuid):\\S+|audit\\.csv");

  /** Lists the answered questions in the submission's order, without its metadata. */
  List<Answers.Item> listItems() {
    return listItems(root, "", 0);
  }

  private List<Answers.Item> listItems(Element parent, String parentPath, int depth) {
    List<Answers.Item> items = new ArrayList<>();
    List<Element> children = Xml.listChildren(parent).collect(Collectors.toList());
    Map<String, Long> totalCounts =
        children.stream()
            .collect(Collectors.groupingBy(Element::getLocalName, Collectors.counting()));
    Map<String, Integer> seenCounts = new HashMap<>();
    List<Control> openSections = List.of();
    for (Element child : children) {
      String name = child.getLocalName();
      String path = parentPath + "/" + name;
      Control control = getControl(path);
      int number = seenCounts.merge(name, 1, Integer::sum);
      boolean repeated = control.repeated || totalCounts.getOrDefault(name, 0L) > 1;
      List<Control> sections = new ArrayList<>();
      List<Answers.Item> headings = new ArrayList<>();
      for (Control section : control.sections) {
        Optional<String> label = findLabel(section, parent, parentPath);
        if (label.isPresent()) {
          if (!openSections.contains(section)) {
            headings.add(Answers.Item.createHeading(label.get(), depth + sections.size()));
          }
          sections.add(section);
        }
      }
      List<Answers.Item> childItems =
          listElementItems(child, path, repeated ? number : 0, depth + sections.size());
      if (!childItems.isEmpty()) {
        items.addAll(headings);
        items.addAll(childItems);
        openSections = sections;
      }
    }
    return items;
  }

  /** Lists an answer, or a group with its heading. {@code repeatNumber} is 0 unless it repeats. */
  private List<Answers.Item> listElementItems(
      Element element, String path, int repeatNumber, int depth) {
    Control control = getControl(path);
    Optional<String> label = findLabel(control, element, path);
    if (!label.isPresent()) {
      label = findTableListLabel(element, path);
    }
    String title =
        label.orElse(element.getLocalName()) + (repeatNumber > 0 ? " " + repeatNumber : "");
    List<Answers.Item> items = new ArrayList<>();
    if (!Xml.listChildren(element).findAny().isPresent()) {
      String rawValue = element.getTextContent().trim();
      if (!rawValue.isEmpty()) {
        items.add(
            new Answers.Item(
                title,
                insertOutputs(formatValue(control, rawValue), element, path),
                rawValue,
                depth,
                isMetadata(element.getLocalName(), rawValue, label.isPresent()),
                path));
      }
    } else if (!path.equals("/meta")) {
      // A form's group with no label only arranges its questions on the screen.
      boolean hasHeading =
          label.isPresent() || repeatNumber > 0 || !labels.controlsByPath.containsKey(path);
      List<Answers.Item> members = listItems(element, path, hasHeading ? depth + 1 : depth);
      if (hasHeading && !members.isEmpty()) {
        items.add(Answers.Item.createHeading(title, depth));
      }
      items.addAll(members);
    }
    return items;
  }

  private static boolean isMetadata(String name, String rawValue, boolean labelled) {
    return name.equals(Submission.PRIORITY_FIELD)
        || name.equals(Submission.DESTINATION_FIELD)
        || (!labelled
            && (METADATA_NAMES.contains(name) || METADATA_VALUE.matcher(rawValue).matches()));
  }

  /** XLSForm converters move the label of a table-list group to a note inside it. */
  private Optional<String> findTableListLabel(Element group, String groupPath) {
    return Xml.listChildren(group)
        .filter(child -> child.getLocalName().startsWith("generated_table_list_label_"))
        .findFirst()
        .flatMap(
            note -> {
              String path = groupPath + "/" + note.getLocalName();
              return findLabel(getControl(path), note, path);
            });
  }

  private Control getControl(String path) {
    return labels.controlsByPath.getOrDefault(path, new Control());
  }

  private Optional<String> findLabel(Control control, Element context, String contextPath) {
    Optional<String> label = labels.findText(control.label, language);
    if (!label.isPresent()) {
      // Several questions can have one hint, such as "Choose one".
      label =
          labels
              .findText(control.hint, language)
              .map(hint -> hint + " (" + context.getLocalName() + ")");
    }
    return label.map(text -> insertOutputs(text, context, contextPath));
  }

  private String formatValue(Control control, String rawValue) {
    return (control.multiple ? Stream.of(rawValue.split("\\s+")) : Stream.of(rawValue))
        .map(
            value ->
                labels
                    .findChoiceText(control, value, language)
                    .orElseGet(() -> formatFileChoice(control, value)))
        .collect(Collectors.joining(", "));
  }

  private String formatFileChoice(Control control, String value) {
    return control.itemset != null && FileChoices.isUuid(value)
        ? fileLabels.apply(control.itemset).getOrDefault(value, value)
        : value;
  }

  /** Replaces the references in a {@code text} of the question {@code context} by their answers. */
  private String insertOutputs(String text, Element context, String contextPath) {
    String[] segments = text.split(FormLabels.OUTPUT_DELIMITER, -1);
    for (int index = 1; index < segments.length; index += 2) {
      segments[index] =
          PLAIN_PATH.matcher(segments[index]).matches()
              ? findAnswer(
                  context, contextPath, LabelReader.resolvePath(contextPath, segments[index]))
              : UNEVALUATED_OUTPUT;
    }
    return String.join("", segments);
  }

  /**
   * Searches from the nearest common ancestor, so that a repeat's label has that repeat's answer.
   */
  private static String findAnswer(Element context, String contextPath, String path) {
    if (path.startsWith(contextPath + "/")) {
      return Xml.findText(context, path.substring(contextPath.length() + 1).split("/", -1))
          .orElse("");
    }
    return contextPath.isEmpty()
        ? ""
        : findAnswer(
            (Element) context.getParentNode(), LabelReader.resolvePath(contextPath, ".."), path);
  }
}
