package org.vikela.runtime.odk;

import java.util.Optional;

/**
 * A complete XForm parser, which finds errors in expressions and bindings. A host that has one
 * registers it for {@link java.util.ServiceLoader}; a handset need not.
 */
public interface FormEngine {
  /** Returns why ODK Collect could not open {@code document}, which is well-formed XML. */
  Optional<String> findError(byte[] document);
}
