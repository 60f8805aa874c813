package org.vikela.core.app;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.XmlEvents;
import org.xml.sax.Attributes;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * What identifies an ODK submission, or the primary instance of a blank form.
 *
 * @param contentKey see {@link #computeContentKey}
 * @param instanceId empty if there is none
 * @param deprecatedId the instance id of the submission that this one is an edit of, or empty
 */
public record OdkHeader(String contentKey, String instanceId, String deprecatedId) {
  private static final String ROOT_PATH = "data";
  private static final String INSTANCE_ID_PATH = ROOT_PATH + "/meta/instanceID";
  private static final String DEPRECATED_ID_PATH = ROOT_PATH + "/meta/deprecatedID";

  /** Reads the first child of the element with {@code parentPath}. */
  private static final class Reader extends DefaultHandler {
    private final String parentPath;
    private final Deque<String> paths = new ArrayDeque<>();
    private final Map<String, String> textsByPath = new HashMap<>();
    private final StringBuilder text = new StringBuilder();
    private @Nullable String contentKey;

    Reader(String parentPath) {
      this.parentPath = parentPath;
      paths.push("");
    }

    @Override
    public void startElement(String uri, String localName, String name, Attributes attributes) {
      boolean isRoot = contentKey == null && paths.element().equals(parentPath);
      if (isRoot) {
        contentKey =
            computeContentKey(
                Objects.toString(attributes.getValue("", "id"), uri),
                Objects.toString(attributes.getValue("", "version"), ""));
      }
      paths.push(isRoot ? ROOT_PATH : paths.element() + "/" + localName);
      text.setLength(0);
    }

    @Override
    public void characters(char[] characters, int start, int length) {
      text.append(characters, start, length);
    }

    @Override
    public void endElement(String uri, String localName, String name) {
      String path = paths.pop();
      if (path.equals(INSTANCE_ID_PATH) || path.equals(DEPRECATED_ID_PATH)) {
        textsByPath.putIfAbsent(path, text.toString().trim());
      }
    }
  }

  /** Returns the catalog's content key for one version of a form. */
  public static String computeContentKey(String formId, String version) {
    byte[] identity = new ByteWriter().writeString(formId).writeString(version).toByteArray();
    return "odk:" + Hex.toHexString(Hashes.computeSha256(identity), 0, Long.BYTES);
  }

  /** Returns null unless {@code document} is XML. */
  public static @Nullable OdkHeader parseSubmission(byte[] document) {
    return parseDocument(document, "");
  }

  /** Returns null unless {@code document} is an XForm. */
  static @Nullable OdkHeader parseForm(byte[] document) {
    return parseDocument(document, "/html/head/model/instance");
  }

  private static @Nullable OdkHeader parseDocument(byte[] document, String parentPath) {
    Reader reader = new Reader(parentPath);
    try {
      XmlEvents.parseEvents(document, reader);
    } catch (SAXException notXml) {
      return null;
    }
    return reader.contentKey == null
        ? null
        : new OdkHeader(
            reader.contentKey,
            reader.textsByPath.getOrDefault(INSTANCE_ID_PATH, ""),
            reader.textsByPath.getOrDefault(DEPRECATED_ID_PATH, ""));
  }
}
