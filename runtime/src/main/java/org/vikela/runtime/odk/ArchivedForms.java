package org.vikela.runtime.odk;

import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;
import org.vikela.core.app.FormArchive;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.platform.StoreFullException;
import org.vikela.runtime.driver.DeviceAccess;

/** Reads the {@link FormArchive}, and adds the forms whose labels are used. */
record ArchivedForms(DeviceAccess device) {
  /** Saves a copy of the whole {@code file}, unless there is one or the store cannot take it. */
  void archiveForm(NamedFile file) {
    if (hasForm(file)) {
      return;
    }
    try {
      byte[] compressed = FormArchive.compressForm(List.of(file.readContent(device)));
      device
          .applyBackoff("form archive " + file.info().id(), 0)
          .run(services -> services.forms().saveForm(file.info().id(), compressed));
    } catch (RequestRejectedException | StoreFullException e) {
      LoggerFactory.getLogger(ArchivedForms.class)
          .warn("Form file {} was not archived: {}", file.info().id(), e.getMessage());
    }
  }

  boolean hasForm(NamedFile file) {
    return findCompressed(file).isPresent();
  }

  /** Reads {@code file}, which must be archived or whole. */
  byte[] readContent(NamedFile file) {
    return findCompressed(file)
        .map(FormArchive::decompressForm)
        .orElseGet(() -> file.readContent(device));
  }

  private Optional<byte[]> findCompressed(NamedFile file) {
    return device.query(
        services -> Optional.ofNullable(services.forms().findForm(file.info().id())));
  }
}
