package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.runtime.driver.DeviceAccess;

/** Replaces a form before each of the device calls that a reader of its answers makes. */
class ReplacedFormAnswersTest {
  private static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
        <h:head><h:title>%s</h:title>
          <model><instance>
            <data id="referral" version="%d"><age/><meta><instanceID/></meta></data>
          </instance></model>
        </h:head><h:body>
          <input ref="/data/age"><label>Label %2$d</label></input>
        </h:body>
      </h:html>""";
  private static final NoteContent SUBMISSION =
      new NoteContent(
          "text/xml", "<data id='referral' version='1'><age>7</age></data>".getBytes(UTF_8));

  private static final class ReplacingDevice implements DeviceAccess {
    private final TestDevice device = new TestNetwork(2).getDevice(0);
    private int callsUntilReplacement;

    ReplacingDevice(int callCount) {
      callsUntilReplacement = callCount;
      publishForm(1);
    }

    @Override
    public <T> T call(Function<Services, T> action) {
      if (callsUntilReplacement-- == 0) {
        publishForm(2);
      }
      return device.call(action);
    }

    /** The title is unique, since parsed forms are cached by content for the whole process. */
    private void publishForm(int version) {
      byte[] content = FORM.formatted(UUID.randomUUID(), version).getBytes(UTF_8);
      PublishOptions options =
          new PublishOptions("referral.xml", PublishOptions.NO_EXPIRY, content.length, null);
      device.call(
          services -> {
            long uploadId = services.files().beginPublish(options);
            services.files().appendPublish(uploadId, content);
            return services.files().finishPublish(uploadId);
          });
    }
  }

  @Test
  void answersHaveTheLabelsOfTheirOwnVersionOrNone() {
    replaceBeforeEachCall(
        reader -> {
          Answers answers = reader.readAnswers(SUBMISSION, null).orElseThrow();
          assertThat(answers.items()).map(Answers.Item::value).containsExactly("7");
          assertThat(answers.items().get(0).label())
              .isEqualTo(answers.formAvailable() ? "Label 1" : "age");
        });
  }

  @Test
  void searchReadsTheChoicesOfTheRemainingForms() {
    replaceBeforeEachCall(reader -> assertThat(reader.listChoiceTexts()).isNotEmpty());
    replaceBeforeEachCall(reader -> assertThat(reader.listFileChoices()).isEmpty());
  }

  private static void replaceBeforeEachCall(Consumer<AnswerReader> verifier) {
    int callCount = 0;
    ReplacingDevice device;
    do {
      device = new ReplacingDevice(callCount++);
      verifier.accept(new AnswerReader(device));
    } while (device.callsUntilReplacement < 0);
    assertThat(callCount).isGreaterThan(2);
  }
}
