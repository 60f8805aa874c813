package org.vikela.node.client;

import java.io.ByteArrayOutputStream;
import java.util.Optional;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.vikela.runtime.odk.Xml;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;

/** The ids by which an OpenRosa server recognizes a submission and its corrections. */
final class SubmissionIds {
  private static final String INSTANCE_ID = "instanceID";
  private static final String DEPRECATED_ID = "deprecatedID";

  private SubmissionIds() {}

  static boolean hasInstanceId(byte[] document) {
    return findId(document, INSTANCE_ID).isPresent();
  }

  static String getInstanceId(byte[] document) {
    return getText(findId(document, INSTANCE_ID));
  }

  /** Returns "" if {@code document} has none. */
  static String getDeprecatedId(byte[] document) {
    return getText(findId(document, DEPRECATED_ID));
  }

  /**
   * Returns {@code document} with {@code deprecatedId}, or without one if that is empty. Equal
   * arguments give equal bytes, and a document that needs no change keeps its own.
   */
  static byte[] replaceDeprecatedId(byte[] document, String deprecatedId) {
    Optional<Element> existing = findId(document, DEPRECATED_ID);
    if (getText(existing).equals(deprecatedId)) {
      return document;
    }
    Element element = existing.orElseGet(() -> addDeprecatedId(document));
    element.setTextContent(deprecatedId);
    if (deprecatedId.isEmpty()) {
      element.getParentNode().removeChild(element);
    }
    return encodeDocument(element);
  }

  private static Element addDeprecatedId(byte[] document) {
    Element instanceId = findId(document, INSTANCE_ID).orElseThrow();
    String name = instanceId.getTagName().replace(INSTANCE_ID, DEPRECATED_ID);
    Element element =
        instanceId.getOwnerDocument().createElementNS(instanceId.getNamespaceURI(), name);
    instanceId.getParentNode().insertBefore(element, instanceId.getNextSibling());
    return element;
  }

  private static String getText(Optional<Element> id) {
    return id.map(element -> element.getTextContent().strip()).orElse("");
  }

  private static Optional<Element> findId(byte[] document, String name) {
    try {
      return Xml.listDescendants(Xml.parseRoot(document), "meta").stream()
          .flatMap(meta -> Xml.listDescendants(meta, name).stream())
          .findFirst();
    } catch (SAXException notXml) {
      return Optional.empty();
    }
  }

  private static byte[] encodeDocument(Element member) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      TransformerFactory.newInstance()
          .newTransformer()
          .transform(
              new DOMSource(member.getOwnerDocument().getDocumentElement()),
              new StreamResult(output));
    } catch (TransformerException e) {
      throw new IllegalStateException("a parsed submission cannot be written as XML", e);
    }
    return output.toByteArray();
  }
}
