package org.vikela.runtime.odk;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.MediaNames;
import org.vikela.runtime.driver.DeviceAccess;

/** Keeps the corrected media of a form that has several names, when one name is withdrawn. */
public final class FormAliases {
  private FormAliases() {}

  /**
   * Returns the media that the form {@code id} is listed with, by the names under which this device
   * must publish them so that withdrawing {@code name} leaves them in the form.
   */
  public static Map<String, FileInfo> listCorrections(DeviceAccess device, FileId id, String name) {
    Map<String, FileInfo> corrections = new TreeMap<>();
    if (!FormNames.isFormName(name)
        || !device.query(services -> services.files().isCatalogConfirmed())) {
      return corrections;
    }
    String deviceId =
        device.query(services -> services.membership().getSelf().enrolment().deviceId());
    List<NamedFile> files = NamedFile.listFiles(device);
    List<NamedFile> aliases =
        files.stream()
            .filter(file -> file.info().id().equals(id) && file.mayBeForm() && file.isLive())
            .filter(file -> file.listing().publisher().equals(deviceId) && !file.hasName(name))
            .collect(Collectors.toList());
    for (FormCatalog.Form form :
        aliases.isEmpty() ? List.<FormCatalog.Form>of() : new FormCatalog(device).listForms()) {
      if (form.file().info().id().equals(id)
          && form.file().hasName(name)
          && !form.hasMediaConflict()) {
        aliases.forEach(alias -> addCorrections(corrections, form, alias, files));
      }
    }
    return corrections;
  }

  private static void addCorrections(
      Map<String, FileInfo> corrections,
      FormCatalog.Form form,
      NamedFile alias,
      List<NamedFile> files) {
    alias
        .findMedia(files)
        .forEach(
            (mediaName, versions) -> {
              NamedFile listed = form.mediaByName().get(mediaName);
              if (listed != null
                  && listed.isLive()
                  && versions.stream()
                      .noneMatch(
                          version ->
                              version.isLive() && version.info().id().equals(listed.info().id()))) {
                corrections.put(
                    MediaNames.getMediaPrefix(alias.listing().name()) + mediaName, listed.info());
              }
            });
  }
}
