package org.vikela.node.client;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  /**
   * Returns {@code document}. If it has a deprecatedID, there follow a variant for each older id in
   * {@code replacedDocuments}, and one without a deprecatedID. Equal arguments give equal bytes.
   */
  static List<byte[]> listVariants(byte[] document, List<byte[]> replacedDocuments) {
    List<byte[]> variants = new ArrayList<>(List.of(document));
    Element element = findId(document, DEPRECATED_ID).orElse(null);
    if (element == null) {
      return variants;
    }
    Set<String> olderIds = new LinkedHashSet<>();
    for (byte[] replaced : replacedDocuments) {
      for (String name : List.of(INSTANCE_ID, DEPRECATED_ID)) {
        findId(replaced, name).ifPresent(id -> olderIds.add(id.getTextContent().strip()));
      }
    }
    olderIds.removeAll(List.of("", element.getTextContent().strip()));
    for (String id : olderIds) {
      element.setTextContent(id);
      variants.add(encodeDocument(element));
    }
    element.getParentNode().removeChild(element);
    variants.add(encodeDocument(element));
    return variants;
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
