package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.runtime.driver.DeviceAccess;

/** The form list of a restored device that meets only an uninformed peer, in virtual time. */
class RestoredFormListTest implements DeviceAccess {
  private static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
        <h:head><h:title>Form</h:title>
          <model><instance><data id="%s"><meta><instanceID/></meta></data></instance></model>
        </h:head><h:body/>
      </h:html>""";

  private final TestNetwork network = new TestNetwork(3);
  private final TestDevice publisher = network.getDevice(0);
  private final TestDevice restored = network.getDevice(1);
  private final TestDevice uninformed = network.getDevice(2);

  @Test
  void formWhoseWithdrawalIsForgottenIsOmitted() {
    FileId withdrawnId = publishForm("dosage");
    publishForm("referral");
    network.runSessions(publisher, restored, uninformed);
    MemoryStore backup = restored.getStore().takeSnapshot();
    publisher.call(
        services -> {
          services.files().withdrawFile(withdrawnId);
          return services;
        });
    network.runSessions(publisher, restored);
    restored.restoreDisk(backup);
    restored.boot();

    network.runSessions(restored, uninformed);
    network.runFor(25 * Micros.HOUR);
    network.runSessions(restored, uninformed);

    assertThat(new FormCatalog(this).listForms())
        .map(form -> form.definition().formId())
        .containsExactly("referral");
  }

  @Override
  public <T> T call(Function<Services, T> action) {
    return restored.call(action);
  }

  private FileId publishForm(String formId) {
    byte[] content = FORM.formatted(formId).getBytes(UTF_8);
    PublishOptions options =
        new PublishOptions(formId + ".xml", PublishOptions.NO_EXPIRY, content.length, null);
    return publisher.call(
        services -> {
          long uploadId = services.files().beginPublish(options);
          services.files().appendPublish(uploadId, content);
          return services.files().finishPublish(uploadId).id();
        });
  }
}
