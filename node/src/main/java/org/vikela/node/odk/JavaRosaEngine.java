package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.javarosa.core.model.instance.ExternalDataInstance;
import org.javarosa.core.model.instance.TreeElement;
import org.javarosa.core.reference.ReferenceManager;
import org.javarosa.xform.parse.ExternalInstanceParser;
import org.javarosa.xform.parse.XFormParser;
import org.javarosa.xform.util.XFormUtils;
import org.slf4j.LoggerFactory;
import org.vikela.runtime.odk.FormEngine;

/** Parses a form with JavaRosa, the engine of ODK Collect. */
public final class JavaRosaEngine implements FormEngine {
  private static final String LAST_SAVED_SOURCE = "jr://file/last-saved.xml";

  /** An estimate of the heap that JavaRosa's trees take for each byte of a form. */
  private static final long HEAP_BYTES_PER_FORM_BYTE = 30;

  static {
    XFormUtils.setExternalInstanceParserFactory(PlaceholderInstances::new);
  }

  @Override
  public Optional<String> findError(byte[] document) {
    if (new String(document, 0, Math.min(document.length, 3), UTF_8).equals("\uFEFF")) {
      return Optional.of(
          "it starts with a byte order mark, which JavaRosa cannot parse; save it as UTF-8 without one");
    }
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (document.length * HEAP_BYTES_PER_FORM_BYTE > heapBytes / 2) {
      LoggerFactory.getLogger(JavaRosaEngine.class)
          .warn(
              "The expressions of a form of {} bytes were not checked: the heap has only {} bytes",
              document.length,
              heapBytes);
      return Optional.empty();
    }
    XFormParser parser =
        new XFormParser(new InputStreamReader(new ByteArrayInputStream(document), UTF_8));
    List<String> errors = new ArrayList<>();
    parser.onError(errors::add);
    try {
      parser.parse(LAST_SAVED_SOURCE);
    } catch (XFormParser.ParseException | RuntimeException e) {
      errors.add(0, Objects.requireNonNullElse(e.getMessage(), e.toString()));
    } catch (StackOverflowError e) {
      errors.add(0, "an expression is nested too deeply");
    }
    return errors.stream().findFirst().map(error -> error.strip().replaceAll("\\s+", " "));
  }

  /** Gives each external instance no items, so that parsing opens no file. */
  private static final class PlaceholderInstances extends ExternalInstanceParser {
    @Override
    public TreeElement parse(
        ReferenceManager references, String instanceId, String source, boolean partial) {
      return ExternalDataInstance.PLACEHOLDER_ROOT;
    }
  }
}
