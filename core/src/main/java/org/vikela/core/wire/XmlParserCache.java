package org.vikela.core.wire;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.function.Supplier;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/**
 * Keeps one XML parser for each thread, since creating one costs more than parsing a submission. A
 * parser is dropped after a failure, and after enough input for its table of names to grow.
 */
public final class XmlParserCache<P> {
  private static final int MAX_PARSED_BYTES = 256 << 10;

  /** Parses one document. */
  public interface Action<P, R> {
    R parseSource(P parser, InputSource source) throws IOException, SAXException;
  }

  private record IdleParser<P>(P parser, long parsedBytes) {}

  private final Supplier<P> factory;

  @SuppressWarnings("ThreadLocalUsage") // Each cache is a constant.
  private final ThreadLocal<IdleParser<P>> idleParser = new ThreadLocal<>();

  public XmlParserCache(Supplier<P> factory) {
    this.factory = factory;
  }

  /** Runs {@code action}, which may itself use this cache. */
  public <R> R useParser(byte[] document, Action<P, R> action) throws SAXException {
    IdleParser<P> idle = idleParser.get();
    idleParser.remove();
    P parser = idle == null ? factory.get() : idle.parser;
    long parsedBytes = (idle == null ? 0 : idle.parsedBytes) + document.length;
    try {
      R result = action.parseSource(parser, new InputSource(new ByteArrayInputStream(document)));
      if (parsedBytes < MAX_PARSED_BYTES) {
        idleParser.set(new IdleParser<>(parser, parsedBytes));
      }
      return result;
    } catch (IOException invalidEncoding) {
      throw new SAXException(invalidEncoding);
    }
  }
}
