package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** A form with a media file, and what a device lists for it. */
abstract class FormListFixture {
  static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
        <h:head><h:title>%s</h:title><model>
          <instance><data id="referral" version="%s"><village/><meta><instanceID/></meta></data></instance>
        </model></h:head>
        <h:body>%s</h:body>
      </h:html>""";
  static final String EXTERNAL_SELECT =
      "<input ref='/data/village' query=\"instance('villages')/root/item[name != '']\"><label>Village</label></input>";

  @RegisterExtension final TestProgram program = new TestProgram();

  static byte[] createForm(String title, Object version, String body) {
    return FORM.formatted(title, version, body).getBytes(UTF_8);
  }

  static String listForms(TestNode node) throws Exception {
    return Reply.sendGet(node.node().getOdkUrl() + "/formList").getText();
  }

  static String getManifest(TestNode node, String formPath) throws Exception {
    String manifestPath = formPath.replace("/v1/files", "/forms") + "/manifest";
    return Reply.sendGet(node.node().getOdkUrl() + manifestPath).getText();
  }

  static void assertListedWithMedia(TestNode node, String formPath, String mediaPath)
      throws Exception {
    assertThat(listForms(node)).contains("<name>Referral</name>");
    assertThat(getManifest(node, formPath))
        .contains(node.callApi("GET", mediaPath).getField("sha256"));
  }
}
