package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.StringWriter;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.vikela.core.wire.XmlEvents;
import org.vikela.core.wire.XmlParserCache;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.NamedNodeMap;
import org.w3c.dom.NodeList;
import org.w3c.dom.Text;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Parses and writes XML. A document type declaration is an error, so no entity is ever loaded. */
public final class Xml {
  static final String MEDIA_TYPE = "text/xml; charset=utf-8";

  private static final Pattern FIVE_DIGIT_REFERENCE = Pattern.compile("&#([0-9]{5});");

  private static final XmlParserCache<DocumentBuilder> BUILDERS =
      new XmlParserCache<>(Xml::createBuilder);

  private Xml() {}

  public static Element parseRoot(byte[] document) throws SAXException {
    XmlEvents.parseEvents(document, new DefaultHandler());
    return BUILDERS.useParser(document, DocumentBuilder::parse).getDocumentElement();
  }

  static Stream<Element> listChildren(Element parent) {
    return selectElements(parent.getChildNodes());
  }

  /** Returns whether {@code element} has text beside child elements. */
  static boolean hasMixedContent(Element element) {
    NodeList nodes = element.getChildNodes();
    return listChildren(element).findAny().isPresent()
        && IntStream.range(0, nodes.getLength())
            .mapToObj(nodes::item)
            .anyMatch(node -> node instanceof Text && !node.getNodeValue().trim().isEmpty());
  }

  /** Returns the qualified names of the attributes that declare no namespace. */
  static Stream<String> listAttributeNames(Element element) {
    NamedNodeMap attributes = element.getAttributes();
    return IntStream.range(0, attributes.getLength())
        .mapToObj(index -> attributes.item(index).getNodeName())
        .filter(name -> !name.startsWith("xmlns"));
  }

  private static Stream<Element> selectElements(NodeList nodes) {
    return IntStream.range(0, nodes.getLength())
        .mapToObj(nodes::item)
        .filter(Element.class::isInstance)
        .map(Element.class::cast);
  }

  /** Returns the elements below {@code root} with {@code localName}, in any namespace. */
  public static List<Element> listDescendants(Element root, String localName) {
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
    StringWriter text = new StringWriter();
    try {
      TransformerFactory.newInstance()
          .newTransformer()
          .transform(new DOMSource(root.getOwnerDocument()), new StreamResult(text));
    } catch (TransformerException e) {
      throw new IllegalStateException("a response cannot be written as XML", e);
    }
    return Response.fromBytes(
        status, MEDIA_TYPE, decodeSurrogates(text.toString()).getBytes(UTF_8));
  }

  /** Android's writer emits a character reference for each surrogate, which XML forbids. */
  static String decodeSurrogates(String document) {
    StringBuilder decoded = new StringBuilder();
    Matcher reference = FIVE_DIGIT_REFERENCE.matcher(document);
    int offset = 0;
    while (reference.find()) {
      int value = Integer.parseInt(reference.group(1));
      if (value >= Character.MIN_SURROGATE && value <= Character.MAX_SURROGATE) {
        decoded.append(document, offset, reference.start()).append((char) value);
        offset = reference.end();
      }
    }
    return decoded.append(document, offset, document.length()).toString();
  }

  private static DocumentBuilder createBuilder() {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newInstance();
      factory.setNamespaceAware(true);
      DocumentBuilder builder = factory.newDocumentBuilder();
      // Without a handler the parser prints errors, which may quote a submission.
      builder.setErrorHandler(new DefaultHandler());
      return builder;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException("the platform's XML parser lacks a required feature", e);
    }
  }
}
