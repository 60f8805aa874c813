package org.vikela.core.wire;

import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.xml.sax.Attributes;
import org.xml.sax.ContentHandler;
import org.xml.sax.SAXException;
import org.xml.sax.XMLReader;
import org.xml.sax.ext.DefaultHandler2;
import org.xml.sax.helpers.DefaultHandler;
import org.xml.sax.helpers.XMLFilterImpl;

/** Parses XML in memory. A document type declaration is an error, so no entity is ever loaded. */
public final class XmlEvents {
  private static final int MAX_DEPTH = 256;
  private static final XmlParserCache<XMLReader> PARSERS =
      new XmlParserCache<>(XmlEvents::createParser);

  /** Runs before any entity is declared or loaded. */
  private static final class DoctypeRejector extends DefaultHandler2 {
    @Override
    public void startDTD(String name, String publicId, String systemId) throws SAXException {
      throw new SAXException("a DOCTYPE is not allowed");
    }
  }

  private static final class DepthLimiter extends XMLFilterImpl {
    private int depth;

    @Override
    public void startElement(String uri, String localName, String name, Attributes attributes)
        throws SAXException {
      if (++depth > MAX_DEPTH) {
        throw new SAXException("elements are nested more than " + MAX_DEPTH + " deep");
      }
      super.startElement(uri, localName, name, attributes);
    }

    @Override
    public void endElement(String uri, String localName, String name) throws SAXException {
      depth--;
      super.endElement(uri, localName, name);
    }
  }

  private XmlEvents() {}

  /** Enforces the limits in handlers, because Android's parsers have no such features. */
  public static void parseEvents(byte[] document, ContentHandler handler) throws SAXException {
    PARSERS.useParser(
        document,
        (parser, source) -> {
          XMLFilterImpl reader = new DepthLimiter();
          reader.setParent(parser);
          reader.setContentHandler(handler);
          reader.setErrorHandler(new DefaultHandler());
          reader.setProperty(
              "http://xml.org/sax/properties/lexical-handler", new DoctypeRejector());
          reader.parse(source);
          // The parser keeps the filter, which must not keep what the handler has read.
          reader.setContentHandler(new DefaultHandler());
          return handler;
        });
  }

  private static XMLReader createParser() {
    try {
      SAXParserFactory factory = SAXParserFactory.newInstance();
      factory.setNamespaceAware(true);
      return factory.newSAXParser().getXMLReader();
    } catch (ParserConfigurationException | SAXException e) {
      throw new IllegalStateException("the platform has no namespace-aware XML parser", e);
    }
  }
}
