package org.vikela.node.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A form with one choice, whose value is 1 in every version. */
public final class MalariaForm {
  private static final String INSTANCE =
      "<data id='referral' version='%d'><result>1</result><meta>%s</meta></data>";
  private static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
        <h:head><h:title>Referral</h:title><model><instance>%s</instance></model></h:head>
        <h:body><select1 ref="/data/result"><label>Malaria test</label>
          <item><label>%s</label><value>1</value></item>
        </select1></h:body>
      </h:html>""";

  private MalariaForm() {}

  public static byte[] createForm(int version, String label) {
    return FORM.formatted(INSTANCE.formatted(version, "<instanceID/>"), label).getBytes(UTF_8);
  }

  /** Returns a submission of version 1, with {@code meta} as the content of that element. */
  public static byte[] createSubmission(String meta) {
    return INSTANCE.formatted(1, meta).getBytes(UTF_8);
  }
}
