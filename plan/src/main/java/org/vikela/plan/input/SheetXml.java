package org.vikela.plan.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** Reads the attributes of an XLSX file that the workbook library does not report. */
final class SheetXml {
  private SheetXml() {}

  /**
   * Returns attribute {@code name} of each element that {@code elementFilter} accepts.
   *
   * @param sheetId null for the workbook's own part
   */
  static List<String> readAttributes(
      Path file, @Nullable String sheetId, Predicate<XMLStreamReader> elementFilter, String name)
      throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      Path workbook =
          resolveRelationship(
              archive.getPath("/"),
              "",
              xml -> getAttribute(xml, "Type").endsWith("/officeDocument"));
      Path part =
          sheetId == null
              ? workbook
              : resolveRelationship(
                  workbook.resolveSibling(""),
                  String.valueOf(workbook.getFileName()),
                  xml -> getAttribute(xml, "Id").equals(sheetId));
      return readPartAttributes(part, elementFilter, name);
    } catch (XMLStreamException | IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static Path resolveRelationship(
      Path directory, String partName, Predicate<XMLStreamReader> filter)
      throws IOException, XMLStreamException {
    Path part = directory.resolve("_rels/" + partName + ".rels");
    return readPartAttributes(part, filter, "Target").stream()
        .map(directory::resolve)
        .findFirst()
        .orElseThrow(() -> new IOException(part + " lacks a relationship"));
  }

  private static List<String> readPartAttributes(
      Path part, Predicate<XMLStreamReader> elementFilter, String name)
      throws IOException, XMLStreamException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    List<String> values = new ArrayList<>();
    try (InputStream input = Files.newInputStream(part)) {
      XMLStreamReader xml = factory.createXMLStreamReader(input);
      while (xml.hasNext()) {
        if (xml.next() == XMLStreamConstants.START_ELEMENT && elementFilter.test(xml)) {
          values.add(getAttribute(xml, name));
        }
      }
    }
    return values;
  }

  private static String getAttribute(XMLStreamReader xml, String name) {
    return String.valueOf(xml.getAttributeValue(null, name));
  }
}
