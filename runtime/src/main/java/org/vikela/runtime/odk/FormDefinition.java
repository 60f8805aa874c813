package org.vikela.runtime.odk;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.NamedNodeMap;
import org.w3c.dom.Node;

/**
 * What the server needs to know of a blank XForm.
 *
 * @param version empty if the form has none
 * @param mediaNames the files that the form refers to by a constant name
 * @param hasPriorityField whether a submission can be marked as urgent
 * @param defect why submissions of the form cannot travel as notes, or null if they can
 */
record FormDefinition(
    String formId,
    String title,
    String version,
    Set<String> mediaNames,
    boolean hasPriorityField,
    @Nullable String defect) {
  private static final Pattern MEDIA_URI =
      Pattern.compile("\\s*jr://(?:images|audio|video|file|file-csv)/(?!-\\s*$)(\\S.*?)\\s*");

  /** The functions that name a CSV file without its extension. */
  private static final Pattern CSV_FUNCTION =
      Pattern.compile("\\b(?:pulldata|search)\\(\\s*['\"]([^'\"]+?)(?:\\.csv)?['\"]");

  /** Returns nothing if {@code root} is not the root of an XForm. */
  static Optional<FormDefinition> parseForm(Element root) {
    return Xml.findElement(root, "head", "model").map(model -> parseModel(root, model));
  }

  private static FormDefinition parseModel(Element root, Element model) {
    Optional<Element> data =
        Xml.findElement(model, "instance")
            .flatMap(instance -> Xml.listChildren(instance).findFirst());
    String formId =
        data.map(element -> element.getAttribute(element.hasAttribute("id") ? "id" : "xmlns"))
            .orElse("");
    String defect = null;
    if (formId.isEmpty()) {
      defect = "its primary instance has no id";
    } else if (!data.flatMap(element -> Xml.findElement(element, "meta", "instanceID"))
        .isPresent()) {
      defect = "it has no meta/instanceID";
    } else if (Xml.listChildren(model)
        .anyMatch(
            child ->
                child.getLocalName().equals("submission")
                    && !child.getAttribute("action").isEmpty())) {
      defect = "its <submission action> would send filled forms to another server";
    }
    return new FormDefinition(
        formId,
        Xml.findText(root, "head", "title").orElse(formId),
        data.map(element -> element.getAttribute("version")).orElse(""),
        listMediaNames(root, model),
        data.isPresent() && !Xml.listDescendants(data.get(), Submission.PRIORITY_FIELD).isEmpty(),
        defect);
  }

  private static Set<String> listMediaNames(Element root, Element model) {
    Set<String> instanceIds =
        Xml.listChildren(model).map(child -> child.getAttribute("id")).collect(Collectors.toSet());
    Set<String> names = new TreeSet<>();
    for (Element element : Xml.listDescendants(root, "*")) {
      Node text = element.getFirstChild();
      boolean constantText =
          text != null && text.getNodeType() == Node.TEXT_NODE && text.getNextSibling() == null;
      for (String value :
          List.of(element.getAttribute("src"), constantText ? element.getTextContent() : "")) {
        Matcher uri = MEDIA_URI.matcher(value);
        if (uri.matches()) {
          names.add(uri.group(1));
        }
      }
      if (element.hasAttributes()) {
        addCsvNames(element.getAttributes(), instanceIds, names);
      }
    }
    return names;
  }

  private static void addCsvNames(
      NamedNodeMap attributes, Set<String> instanceIds, Set<String> names) {
    for (int index = 0; index < attributes.getLength(); index++) {
      Matcher call = CSV_FUNCTION.matcher(attributes.item(index).getNodeValue());
      while (call.find()) {
        if (!instanceIds.contains(call.group(1))) {
          names.add(call.group(1) + ".csv");
        }
      }
    }
  }
}
