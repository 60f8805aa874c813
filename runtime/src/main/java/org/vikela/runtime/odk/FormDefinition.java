package org.vikela.runtime.odk;

import java.util.Optional;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;

/** The identity of a blank XForm. {@code version} is empty if the form has none. */
record FormDefinition(String formId, String title, String version) {
  /** Returns nothing if {@code document} is not an XForm with an identity. */
  static Optional<FormDefinition> parseForm(byte[] document) {
    try {
      Element root = Xml.parseRoot(document);
      return Xml.findElement(root, "head", "model", "instance")
          .flatMap(instance -> Xml.listChildren(instance).findFirst())
          .map(
              data -> {
                String formId = data.getAttribute(data.hasAttribute("id") ? "id" : "xmlns");
                return new FormDefinition(
                    formId,
                    Xml.findText(root, "head", "title").orElse(formId),
                    data.getAttribute("version"));
              })
          .filter(form -> !form.formId().isEmpty());
    } catch (SAXException e) {
      return Optional.empty();
    }
  }
}
