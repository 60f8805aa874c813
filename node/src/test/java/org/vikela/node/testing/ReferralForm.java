package org.vikela.node.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;

/**
 * A referral form with XLSForm's metadata before the patient, and a field that names its
 * destination.
 */
public final class ReferralForm {
  private static final String INSTANCE =
      """
      <data id="referral" version="1"><start>2027-01-05T08:15:02.118+03:00</start>\
      <opened>2027-01-05T08:15:03.120+03:00</opened><phone>collect:x7Gq2</phone>\
      <vikela_priority>urgent</vikela_priority><vikela_destination>%s</vikela_destination>\
      <sign>convulsions</sign><child_name>%s</child_name><mother>%s</mother><photo>rash.jpg</photo>\
      <meta>%s</meta></data>""";
  private static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
        <h:head><h:title>Child referral</h:title><model><instance>%s</instance>%s</model></h:head>
        <h:body>
          <input ref="/data/sign"><label>Danger sign</label></input>
          <input ref="/data/child_name"><label>Child</label></input>
          <input ref="/data/mother"><label>Mother</label></input>
          <upload ref="/data/photo" mediatype="image/*"><label>Photo</label></upload>
        </h:body>
      </h:html>""";

  private ReferralForm() {}

  /** {@code modelChildren} follow the instance. */
  public static byte[] createForm(String modelChildren) {
    return FORM.formatted(INSTANCE.formatted("", "", "", "<instanceID/>"), modelChildren)
        .getBytes(UTF_8);
  }

  /**
   * Submits a filled form as ODK Collect does. {@code deprecatedId} is empty unless it is an edit.
   */
  public static Reply submitForm(
      TestNode node,
      String destination,
      String child,
      String mother,
      String instanceId,
      String deprecatedId,
      byte[] photo)
      throws IOException, InterruptedException {
    String meta =
        "<instanceID>"
            + instanceId
            + "</instanceID>"
            + (deprecatedId.isEmpty() ? "" : "<deprecatedID>" + deprecatedId + "</deprecatedID>");
    String part =
        "--boundary\r\nContent-Disposition: form-data; name=\"%s\"; filename=\"x\"\r\nContent-Type: %s\r\n\r\n";
    String head =
        part.formatted("xml_submission_file", "text/xml")
            + INSTANCE.formatted(destination, child, mother, meta)
            + "\r\n"
            + part.formatted("rash.jpg", "image/jpeg");
    return Reply.sendRequest(
        "POST",
        node.node().getOdkUrl() + "/submission",
        HttpRequest.BodyPublishers.ofByteArrays(
            List.of(head.getBytes(UTF_8), photo, "\r\n--boundary--\r\n".getBytes(UTF_8))),
        "Content-Type",
        "multipart/form-data; boundary=boundary");
  }
}
