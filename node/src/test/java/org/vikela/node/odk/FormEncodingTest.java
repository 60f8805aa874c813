package org.vikela.node.odk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import java.util.Arrays;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class FormEncodingTest {
  private static final String FORM =
      """
      <?xml version="1.0" encoding="%s"?>
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
        <h:head><h:title>Referral</h:title>
          <model><instance><data id="referral"><meta><instanceID/></meta></data></instance></model>
        </h:head><h:body/>
      </h:html>""";

  @RegisterExtension final TestProgram program = new TestProgram();

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32"})
  void truncatedFormUnderANewNameIsRefused(String encoding) throws Exception {
    TestNode clinic = program.startNode("clinic");
    byte[] form = FORM.formatted(encoding).getBytes(Charset.forName(encoding));

    for (int length : new int[] {form.length / 2, form.length / 2 + 1, form.length - 4}) {
      Reply reply =
          clinic.callApi("POST", "/v1/files?name=referral.xml", Arrays.copyOf(form, length));

      assertThat(reply.getStatus()).as("length %d", length).isEqualTo(400);
      assertThat(reply.getField("detail")).contains("not valid XML");
    }
    clinic.waitForValue("/v1/status", "/storage/title_count", "0");
  }
}
