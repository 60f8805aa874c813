package org.vikela.runtime.odk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Parses and writes XML. A document type declaration is an error, so no entity is ever loaded. */
final class Xml {
  static final String MEDIA_TYPE = "text/xml; charset=utf-8";

  private static final String MAX_ELEMENT_DEPTH = "256";

  private Xml() {}

  static Element parseRoot(byte[] document) throws SAXException {
    try {
      return createBuilder().parse(new ByteArrayInputStream(document)).getDocumentElement();
    } catch (IOException invalidEncoding) {
      throw new SAXException(invalidEncoding);
    }
  }

  static Stream<Element> listChildren(Element parent) {
    return selectElements(parent.getChildNodes());
  }

  private static Stream<Element> selectElements(NodeList nodes) {
    return IntStream.range(0, nodes.getLength())
        .mapToObj(nodes::item)
        .filter(Element.class::isInstance)
        .map(Element.class::cast);
  }

  /** Returns the elements below {@code root} with {@code localName}, in any namespace. */
  static List<Element> listDescendants(Element root, String localName) {
    return selectElements(root.getElementsByTagNameNS("*", localName)).collect(Collectors.toList());
  }

  /** Follows the first child with each of {@code localNames}, in any namespace. */
  static Optional<Element> findElement(Element root, String... localNames) {
    Optional<Element> current = Optional.of(root);
    for (String name : localNames) {
      current =
          current.flatMap(
              parent ->
                  listChildren(parent)
                      .filter(child -> name.equals(child.getLocalName()))
                      .findFirst());
    }
    return current;
  }

  /** Returns the trimmed text of {@link #findElement}, unless it is empty. */
  static Optional<String> findText(Element root, String... localNames) {
    return findElement(root, localNames)
        .map(element -> element.getTextContent().trim())
        .filter(text -> !text.isEmpty());
  }

  static Element createRoot(String namespace, String name) {
    Document document = createBuilder().newDocument();
    document.setXmlStandalone(true);
    return (Element) document.appendChild(document.createElementNS(namespace, name));
  }

  static Element appendElement(Element parent, String name) {
    return (Element)
        parent.appendChild(
            parent.getOwnerDocument().createElementNS(parent.getNamespaceURI(), name));
  }

  static void appendText(Element parent, String name, String text) {
    appendElement(parent, name).setTextContent(text);
  }

  static Response createResponse(Status status, Element root) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      TransformerFactory.newInstance()
          .newTransformer()
          .transform(new DOMSource(root.getOwnerDocument()), new StreamResult(bytes));
    } catch (TransformerException e) {
      throw new IllegalStateException("a response cannot be written as XML", e);
    }
    return Response.fromBytes(status, MEDIA_TYPE, bytes.toByteArray());
  }

  private static DocumentBuilder createBuilder() {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newInstance();
      factory.setNamespaceAware(true);
      factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      factory.setAttribute("jdk.xml.maxElementDepth", MAX_ELEMENT_DEPTH);
      DocumentBuilder builder = factory.newDocumentBuilder();
      // Without a handler the parser prints errors, which may quote a submission.
      builder.setErrorHandler(new DefaultHandler());
      return builder;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException("the platform's XML parser lacks a required feature", e);
    }
  }
}
