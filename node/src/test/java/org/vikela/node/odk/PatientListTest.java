package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.node.testing.MalariaForm;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.api.ApiRoutes;
import org.vikela.runtime.http.Credentials;
import org.vikela.runtime.http.Route;
import org.vikela.runtime.odk.OpenRosaRoutes;

/** A form's list of patients is patient data. */
class PatientListTest {
  private static final String PATIENT = "Halima";

  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void revokedHandsetServesTheListByNoRoute() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String listPath = fetchList(clinic, amina, 1);
    String formPath = clinic.publishFile("malaria.xml", MalariaForm.createForm(1, "Test"));
    amina.callApi("PUT", formPath + "/request");
    amina.waitForState(formPath, "complete");
    String sha256 = listPath.substring(listPath.lastIndexOf('/') + 1);
    String odkPath =
        OpenRosaRoutes.getBasePath(new Credentials(amina.node().getEndpoint().token()))
            + "/files/"
            + sha256;
    String signedPath = amina.client().getJson(listPath).path("content_path").asText();
    List<String> paths = List.of(odkPath, signedPath, "/v1/library/export");
    for (String path : paths) {
      assertThat(amina.callApi("GET", path).getText()).as(path).contains(PATIENT);
    }

    program.changeRoster(authority -> authority.revoke("amina"), amina);

    for (String path : paths) {
      assertThat(amina.callApi("GET", path).getStatus()).as(path).isEqualTo(403);
    }
    for (Route route : ApiRoutes.ROUTES) {
      String path = route.path().replace("{sha256}", sha256).replaceAll("\\{\\w+}", "1");
      assertThat(amina.callApi(route.method(), path).getText()).as(path).doesNotContain(PATIENT);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30_000})
  void noHandsetStoresTheListAsPlaintext(int rowCount) throws Exception {
    TestNode clinic = program.startNode("clinic");
    fetchList(clinic, program.startNode("amina", clinic), rowCount);

    program.stopNodes();

    assertThat(TestFiles.listFilesWithText(program.getDirectory(), PATIENT)).isEmpty();
  }

  /** Returns the path of a list that {@code publisher} has published and {@code worker} has. */
  private static String fetchList(TestNode publisher, TestNode worker, int rowCount)
      throws Exception {
    StringBuilder list = new StringBuilder("name,label,__version\n");
    for (int index = 0; index < rowCount; index++) {
      list.append("id").append(index).append(',').append(PATIENT).append(",1\n");
    }
    String path =
        publisher.publishFile("malaria-media/patients.csv", list.toString().getBytes(UTF_8));
    worker.callApi("PUT", path + "/request");
    worker.waitForState(path, "complete");
    return path;
  }
}
